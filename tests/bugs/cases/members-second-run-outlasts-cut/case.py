"""Bug: A second run that drained machines have begun on empty disks goes on, although the first one reaches them.

Trigger: They start while they are cut off from the machines that have replaced them, and the cut then heals.

Control: They are not cut off, and join the run.
"""

from harness.processes import wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from second_run import JOINED_NODES, LISTED_NODES, restart_drained_machines


def check_second_run(scenario: Scenario) -> Verdict:
    cluster = restart_drained_machines(scenario, not scenario.is_control)
    cluster.network.set_cut(LISTED_NODES, JOINED_NODES, False)
    expected = [] if scenario.is_control else [1, 1]
    statuses = [] if scenario.is_control else wait_for_all(list(map(cluster.agents.pop, LISTED_NODES)), 60)
    actual = statuses, cluster.finish_run(90)
    return actual == (expected, 0), f"the statuses {expected} of the second run, and 0 of the first", actual


run_scenario(check_second_run)
