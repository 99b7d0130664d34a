"""Bug: A recovery prints lines again if the repeat prints more messages before them than the first run.

Trigger: the number of messages depends on a direct file, as on a clock, and the program is killed. The control omits
the kill.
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
    run.start_launcher(["--nodes", 1, "--checkpoint-interval", 0], [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("step 4")
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    gate.touch()
    status, steps = run.wait_for_exit(), [line.split()[1] for line in run.read_lines() if line.startswith("step")]
    return (status, steps) == (0, list("01234")), "each step once", f"status {status}, {steps}"


run_scenario(check_lines)
