"""Bug: A run that has grown from one machine loses the renamed outputs, the stores and the history of that machine.

Trigger: Two machines join, and the first one crashes once the status calls that survivable. Control: It keeps running.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from renaming_cluster import RenamingCluster


def check_outputs(scenario: Scenario) -> Verdict:
    cluster = RenamingCluster(scenario, 1, 3)
    cluster.start_machines([0])
    cluster.wait_for_checkpoints(0, 4)
    cluster.join_machines([1, 2])
    wait_until(lambda: cluster.query_status(0).get("survivable_losses", {}).get("machine_count"), "a survivable loss")
    cluster.kill_machines([] if scenario.is_control else [0])
    return cluster.check_outputs()


run_scenario(check_outputs)
