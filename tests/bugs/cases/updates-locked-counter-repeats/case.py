"""Bug: A recovery repeated the update of a file that is no output, if its task holds a lock.

Trigger: a task increments the first byte of a locked file, and the program is killed. The control omits the kill.
"""

import os

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_count(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario, {"counts.bin": "\0"})
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("updated")
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    gate.touch()
    actual = run.wait_for_exit(), run.read_files()["counts.bin"][0], "a task reads counts.bin" in run.launcher.error
    expected = (0, 1, False) if scenario.is_control else (1, 1, True)
    return actual == expected, "the count 1, and a stop that names the file", actual


run_scenario(check_count)
