"""Bug: A recovery on a nearly full disk replaces a complete restart file by a truncated one (status 0, wrong result).

Trigger: `main` has twice replaced `restart.dat` (100 MiB) through `restart.tmp` and `rename`. The disk has 150 MiB
free, enough for the program. The program is killed after a checkpoint.
"""

import os
import shutil
import subprocess

from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", work]).returncode != 0:
        raise ScenarioError("cannot mount a tmpfs")
    try:
        process = scenario.start_process(
            [scenario.reprise, "run", "--run-directory", "run", "--quiet", "--standby", "off", "--", model], work, "run"
        )
        scenario.wait_for_checkpoint(work / "run", min_position=10)
        if not scenario.is_control:
            # 150 MiB suffice for the program, which needs 100 MiB to replace the file. A fast-forward needs 200 MiB.
            with open(work / "filler", "wb") as filler:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(work).free - (150 << 20))
        scenario.signal_program(work / "run", 0)
        exit_status = process.wait_for_exit(40).status
        print(read_text("run.stderr"), end="")
        size = (work / "restart.dat").stat().st_size
        return (
            select_outcome(size == 100 << 20 and exit_status == 0, size == 100 << 20 and exit_status == 1),
            f"restart.dat with {100 << 20} bytes, and status 0",
            f"{size} bytes and status {exit_status}; the program printed {read_text('run.stdout')!r}",
        )
    finally:
        subprocess.run(["umount", "--lazy", work])


run_scenario(check_product)
