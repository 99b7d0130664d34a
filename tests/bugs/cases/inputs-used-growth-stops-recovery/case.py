"""Guards the fix of inputs-unused-changes-stop-recovery: a fast-forward must not hide data that the program has read.

Trigger: An open input grows, and the program reads the new row and seeks back. It is then killed. The control omits
the kill.
"""

from harness.runs import format_outcome
from harness.scenario import Scenario, run_scenario
from harness.set_up_inputs import SetUpRun
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    run = SetUpRun(scenario, None)
    run.change_files("printf r3 >> rows.txt; printf 4 > delivery/day-2")
    (run.gates / "peek").touch()
    run.wait_for_steps(3)
    if not scenario.is_control:
        run.inject_fault(0)
    status = run.finish_run()
    is_right = status == 0 if scenario.is_control else status == 1 and "rows.txt has grown" in run.run.read_error()
    return is_right, "a stop that names rows.txt", format_outcome(run.run, status, run.run.read_lines()[-1])


run_scenario(check_recovery)
