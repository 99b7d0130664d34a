"""Bug: Drained machines that restart with empty disks, and that the run cannot reach, begin a second one.

Trigger: They are the whole host list, and are cut off from the machines that have replaced them.

Control: They are not cut off.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from second_run import restart_drained_machines


def check_members(scenario: Scenario) -> Verdict:
    status = restart_drained_machines(scenario, not scenario.is_control).query_status(0)
    return 2 in status["workers"], "no epoch without the machines that have joined", status["workers"]


run_scenario(check_members)
