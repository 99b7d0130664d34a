"""Bug: In an extension, a reclaimed rank 0 takes the renamed outputs, stores and history of the first invocation.

Trigger: SIGTERM to the first machine, whose disk is then erased. Control: The last machine gets the signal.
"""

import signal

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict
from renaming_cluster import RenamingCluster


def check_outputs(scenario: Scenario) -> Verdict:
    cluster = RenamingCluster(scenario, 3, 3)
    cluster.finish_first_invocation()
    cluster.start_machines([0, 1, 2], "--resume")
    cluster.wait_for_checkpoints(1)
    index = 2 if scenario.is_control else 0
    agent = cluster.agents.pop(index)
    agent.send_signal(signal.SIGTERM)
    require(agent.wait_for_exit().status == 143, f"node {index} was not drained: {agent.describe_result()}")
    cluster.erase_disk(index)
    return cluster.check_outputs()


run_scenario(check_outputs)
