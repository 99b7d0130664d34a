"""Bug: The staged versions of one overwritten output fill the disk and `/dev/shm`, and then the run deadlocks.

Trigger: a loop without a `wait` overwrites `restart.bin` (20 MiB) 150 times, while one earlier task of 9 s runs.
`--nodes 1 --workers 3`, a disk of 900 MiB, `/dev/shm` of 200 MiB. The control waits in each step.
"""

from pathlib import Path

from harness.processes import run_checked
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), *(["wait"] if scenario.is_control else [])]
    scenario.directory = scenario.create_directory("disk")
    run_checked("mount", "-t", "tmpfs", "-o", "size=900m", "tmpfs", scenario.directory)
    run_checked("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", "/dev/shm")
    run = LocalRun(scenario)
    options = ["--quiet", "--nodes", 1, "--workers", 3, "--run-directory", run.run_directory]
    run.launcher = scenario.start_reprise("run", *options, "--", *command, cwd=run.working_directory)
    status = run.wait_for_exit(35)
    staged_count = sum(1 for root in (scenario.directory, Path("/dev/shm")) for _ in root.rglob("*.bin"))
    is_correct = status == 0 and run.read_files().get("restart.bin") == bytes([150]) * (20 << 20)
    actual = f"status {status}, {staged_count} versions of 20 MiB on the disk and in /dev/shm, {run.read_error()!r}"
    return is_correct, "status 0 and the last version of restart.bin", actual


run_scenario(check_scenario)
