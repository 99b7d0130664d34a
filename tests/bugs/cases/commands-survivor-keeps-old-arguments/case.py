"""Bug: An agent of a killed command takes part in `--resume` with its old arguments, and prints the old result.

Trigger: The nodes 1 and 2 of 3 are killed, and start with --resume and another value of an argument that only code
outside tasks uses. If they are refused, node 0 is killed too, and the command is repeated on all nodes.

Control: All nodes are killed at first.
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
        machines.start_node(node, OPTIONS, [program, STEP_COUNT, 0], "nodes")
    wait_until(machines.get_acknowledged_position, "a checkpoint")

    def resume_nodes(nodes: range) -> set[int | None]:
        machines.kill_nodes(nodes)
        for node in nodes:
            machines.start_node(node, [*OPTIONS, "--resume"], [program, STEP_COUNT, DATUM], "nodes")
        return set(wait_for_all([machines.agents[node] for node in nodes], 90))

    statuses = resume_nodes(range(0 if scenario.is_control else 1, NODE_COUNT))
    if statuses == {1} and "with other arguments" in machines.agents[1].error:
        statuses = resume_nodes(range(NODE_COUNT))
    expected = ({0}, f"level {STEP_COUNT - DATUM}\n")
    actual = (statuses, machines.agents[1].output)
    return actual == expected, expected, actual


run_scenario(check_result)
