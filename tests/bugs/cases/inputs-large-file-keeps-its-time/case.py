"""Bug: `--resume` accepts an input above 8 MiB that has changed between its samples, and has its former size and time.

Trigger: One byte is edited, and the modification time is restored. The control restores that time without an edit.
"""

import os

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL = """
import os, sys, reprise
depth = os.pread(os.open("depth.bin", os.O_RDONLY), 1, 500_000)[0]
runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(2, 2))
for step in range(int(sys.argv[1])):
    level[:] = step
    runtime.wait(runtime.request_checkpoint())
    print("depth", depth)
"""


def check_resume(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario, {"depth.bin": b"\1" * (16 << 20)})
    require(run.run_to_end(["--nodes", 2], [PYTHON, "-c", MODEL, 1]) == 0, run.read_error())
    path = run.working_directory / "depth.bin"
    status = path.stat()
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), b"\1" if scenario.is_control else b"\2", 500_000)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    exit_status = run.run_to_end(["--nodes", 2, "--resume"], [PYTHON, "-c", MODEL, 2])
    is_right = exit_status == 0 if scenario.is_control else exit_status == 1 and "depth.bin" in run.read_error()
    return is_right, "a refusal that names depth.bin", format_outcome(run, exit_status, run.read_lines())


run_scenario(check_resume)
