"""Bug: After one large output, a file of 3 bytes waits for ever although 694 MiB are free.

Trigger: a task writes 800 MiB on a disk of 1,500 MiB, and a later task writes 3 bytes. `/dev/shm` has 64 MiB, as in
a container. In general: the largest output exceeds the remaining space of the disk and of `/dev/shm`. The control
writes 400 MiB.
"""

import shutil

from harness.processes import run_checked
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "400" if scenario.is_control else "800"]
    scenario.directory = scenario.create_directory("disk")
    run_checked("mount", "-t", "tmpfs", "-o", "size=1500m", "tmpfs", scenario.directory)
    run_checked("mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", "/dev/shm")  # The default of Docker.
    run = LocalRun(scenario)
    status = run.run_to_end(["--nodes", "1"], command, 25)
    summary = read_text(run.working_directory / "summary.txt")
    free_mebibytes = shutil.disk_usage(scenario.directory).free >> 20
    actual = f"status {status}, summary.txt with {summary!r}, {free_mebibytes} MiB free, {run.read_error()!r}"
    return status == 0 and summary == "42\n", "status 0, summary.txt with '42\\n'", actual


run_scenario(check_scenario)
