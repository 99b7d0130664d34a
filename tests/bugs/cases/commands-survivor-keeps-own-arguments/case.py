"""Bug: If each node has its own arguments, an agent of a killed command takes part in `--resume` with its old ones.

Trigger: The last argument is the node's index. The nodes 1 and 2 of 3 are killed, and start with --resume and another
value of an argument that only code outside tasks uses.

Control: All nodes are killed.
"""

from harness.machines import NetworkMachines
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT, DATUM = 3, 500, 100
OPTIONS = ["--workers", 1, "--checkpoint-interval", 0.5]


def check_result(scenario: Scenario) -> Verdict:
    program = scenario.build_program("datum_model.cpp")
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, OPTIONS, [program, STEP_COUNT, 0, node], "nodes")
    wait_until(machines.get_acknowledged_position, "a checkpoint", 90)
    nodes = range(0 if scenario.is_control else 1, NODE_COUNT)
    machines.kill_nodes(nodes)
    for node in nodes:
        machines.start_node(node, [*OPTIONS, "--resume"], [program, STEP_COUNT, DATUM, node], "nodes")
    actual = (set(wait_for_all([machines.agents[node] for node in nodes], 90)), machines.agents[1].output)
    expected = ({0}, f"level {STEP_COUNT - DATUM}\n")
    return actual in (expected, ({1}, "")), f"{expected}, or a refusal", actual


run_scenario(check_result)
