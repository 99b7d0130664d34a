"""Bug: A recovery repeated the updates of a file that is no output, and of which the run keeps no copy.

Trigger: a task increments a byte of a file in place, inside or outside the working directory, and the program is
killed. The run must stop, and resume once the file is restored. Tasks that only write must not stop it. The control
omits the kill.
"""

import os

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--nodes", 1, "--checkpoint-interval", 0]


def describe_failure(scenario: Scenario, name: str, size: int, access: str) -> str:
    gate = scenario.create_unique_path("gate")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    run = LocalRun(scenario)
    path, command = run.working_directory / name, [PYTHON, scenario.copy_source("model.py"), name, access]

    def reset_counts() -> None:
        with open(path, "wb") as counts:
            counts.truncate(size)

    def read_counts() -> bytes:
        with open(path, "rb") as counts:
            return counts.read(2)

    reset_counts()
    run.start_launcher(OPTIONS, command)
    run.wait_for_line("updated")
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    gate.touch()
    status = run.wait_for_exit()
    if access == "read" and not scenario.is_control:
        if status != 1 or f"{path.name}, which tasks" not in run.launcher.error or read_counts() != b"\1\1":
            return f"{name}: no stop, but {format_outcome(run, status, read_counts())}"
        reset_counts()
        status = run.run_to_end([*OPTIONS, "--resume", "--accept-changed-program"], command)
    return "" if (status, read_counts()) == (0, b"\1\1") else f"{name}: {format_outcome(run, status, read_counts())}"


def check_counts(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    variants = [("counts.bin", 5 << 20, "read"), ("../counts.bin", 2, "read"), ("../counts.bin", 2, "write")]
    failures = [failure for variant in variants if (failure := describe_failure(scenario, *variant))]
    return not failures, "each count is 1, after a stop if a task reads it", failures


run_scenario(check_counts)
