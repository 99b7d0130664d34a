"""Bug: A recovery stops at a task that writes its record through a mapping, since it could read later records too.

Trigger: tasks write through np.memmap, and a program is killed. The control uses pwrite.
"""

import os

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

INPUTS = {"records.bin": "-" * 10}


def check_recovery(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    command = [PYTHON, scenario.copy_source("model.py"), "os" if scenario.is_control else "numpy"]
    run = LocalRun(scenario, INPUTS)
    gates = scenario.create_directory(run.directory / "gates")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gates)
    run.start_launcher(["--nodes", 2, "--checkpoint-interval", 0], command)
    run.wait_for_line("step 5")
    scenario.signal_program(run.run_directory, 1)
    (gates / "gate").touch()
    status, lines = run.wait_for_exit(), run.read_lines()
    expected_lines, _ = scenario.run_reference(command, INPUTS)
    outcome = select_outcome((status, lines) == (0, expected_lines), status == 1)
    return outcome, f"status 0, {expected_lines[-1]}", format_outcome(run, status, lines[-1])


run_scenario(check_recovery)
