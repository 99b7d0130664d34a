"""Bug: A spare that has missed the stop of a run joins the next command, and as rank 0 prints the old one's result.

The coordinator admits a spare whatever its command, and only differences in launches are noticed later.

Trigger: The spare of 7 nodes is cut off. The others are stopped by SIGTERM, and resumed with another value of an
argument that only code outside tasks uses. The cut heals, and the coordinator's machine then fails.

Control: The old agent of the spare is replaced by one with the new command.
"""

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, stop_all, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT, DATUM = 7, 500, 100
OPTIONS = ["--workers", 1, "--spares", 1, "--checkpoint-interval", 0.5, "--failure-timeout", 2]


def check_result(scenario: Scenario) -> Verdict:
    program = scenario.build_program("datum_model.cpp")
    machines = NetworkMachines(scenario, NODE_COUNT)
    *active_nodes, spare = range(NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, OPTIONS, [program, STEP_COUNT, 0], "nodes")
    wait_until(machines.get_acknowledged_position, "a checkpoint")
    machines.set_cut([spare], active_nodes)
    wait_until(lambda: not machines.read_status(0)["spares"], "the removal of the spare")
    statuses = stop_all([machines.agents[node] for node in active_nodes])
    require(set(statuses) == {143}, f"the stop gave the statuses {statuses}")

    position = machines.get_acknowledged_position()
    if scenario.is_control:
        machines.kill_nodes([spare])
    for node in range(NODE_COUNT) if scenario.is_control else active_nodes:
        machines.start_node(node, [*OPTIONS, "--resume"], [program, STEP_COUNT, DATUM], "nodes")
    wait_until(lambda: machines.get_acknowledged_position() > position, "a checkpoint of the resumed run")
    machines.set_cut([spare], active_nodes, False)
    poll_until(lambda: machines.read_status(0)["spares"] or machines.agents[spare].poll() is not None, 6)
    machines.kill_nodes([0])
    statuses = wait_for_all([machines.agents[node] for node in active_nodes[1:]], 60)
    expected = ({0}, f"level {STEP_COUNT - DATUM}\n")
    actual = (set(statuses), machines.agents[1].output)
    return actual == expected, expected, actual


run_scenario(check_result)
