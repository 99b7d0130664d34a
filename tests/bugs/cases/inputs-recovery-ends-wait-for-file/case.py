"""Guards the fix of inputs-recovery-finds-file-after-timeout: a program that is still waiting must find its file.

Trigger: the file appears after the tenth attempt, and rank 0 is killed before the next. The control omits the kill.
"""

import os

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    gate = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate)
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py"), gate])
    run.wait_for_line("still waiting")
    (run.working_directory / "observations.txt").touch()
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    gate.touch()
    status, lines = run.wait_for_exit(), run.read_lines()
    return (status, lines) == (0, ["still waiting", "level 690.0"]), "the level 690.0", f"status {status}, {lines}"


run_scenario(check_lines)
