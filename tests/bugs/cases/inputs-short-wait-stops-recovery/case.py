"""Bug: A recovery refuses the change of a file for which the program was waiting.

Trigger: The user removes the file after the program's first look-up, and the program is killed before its second. In
the control, it has looked three times.
"""

from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_recovery(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario, {"pause": ""})
    run.start_launcher(["--nodes", 1], [PYTHON, scenario.copy_source("model.py"), 3 if scenario.is_control else 1])
    wait_until((run.working_directory / "paused").exists, "the look-up")
    (run.working_directory / "pause").unlink()
    run.kill_program(0)
    status = run.wait_for_exit()
    return select_outcome(status == 0, status == 1), "status 0", format_outcome(run, status, "")


run_scenario(check_recovery)
