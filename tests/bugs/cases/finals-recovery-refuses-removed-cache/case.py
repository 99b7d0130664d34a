"""Bug: A recovery refuses an input as missing, although the program itself has moved or removed it.

Trigger: node 1 reads a cache that a task of node 0 removes. The program of node 1 is killed before the next checkpoint.

Control: no kill.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

INPUTS = {"inbox/a.txt": "7", "state.zarr/.zgroup": '{"zarr_format":2}', "state.zarr/old/0": "3"}


def check_recovery(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    expected_lines, _ = scenario.run_reference(command, INPUTS)
    run = LocalRun(scenario, INPUTS)
    run.start_launcher(["--nodes", 2, "--checkpoint-interval", 0], command)
    run.wait_for_line("step 3")
    if not scenario.is_control:
        run.kill_program(1)
    status = run.wait_for_exit(15)
    is_exact = (status, run.read_lines()) == (0, expected_lines)
    actual = format_outcome(run, status, run.read_lines()[-1:])
    return select_outcome(is_exact, status == 1), f"status 0, {expected_lines[-1:]}", actual


run_scenario(check_recovery)
