"""Bug: A replacement node that repeats the previous command joins a `--resume` with other arguments as rank 0.

Trigger: All 3 nodes are killed. The nodes 1 and 2 start with --resume and another value of an argument that only code
outside tasks uses, and node 0 with an empty disk and the old value. If that is refused, all start with the new value.

Control: Node 0 has the new value at once.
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
    machines.kill_nodes(range(NODE_COUNT))
    machines.disks[0] = scenario.create_directory("replacement")

    def resume_nodes(first_datum: int) -> set[int | None]:
        for node, datum in enumerate([first_datum, DATUM, DATUM]):
            machines.start_node(node, [*OPTIONS, "--resume"], [program, STEP_COUNT, datum], "nodes")
        return set(wait_for_all(machines.agents.values(), 90))

    statuses = resume_nodes(DATUM if scenario.is_control else 0)
    if statuses == {1} and "arguments of the previous command" in machines.agents[1].error:
        statuses = resume_nodes(DATUM)
    expected = ({0}, f"level {STEP_COUNT - DATUM}\n")
    actual = (statuses, machines.agents[1].output)
    return actual == expected, expected, actual


run_scenario(check_result)
