"""Bug: A node that has missed the stop of a run joins the next command, and runs its old arguments there.

Only Join, Probe and ProbeResponse tell an agent that its command has ended. Members of a running epoch send none of
them, and the coordinator admits a spare whatever its command. After the handover, the extended run fails.

Trigger: Node 6 of 7 is cut off. The others are stopped by SIGTERM and resumed with more steps. The cut then heals.

Control: The old agent of node 6 is replaced by one with the new command before the cut heals.
"""

from harness.machines import NetworkMachines
from harness.processes import require, stop_all, wait_for_all, wait_until
from harness.runs import select_error
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, FIRST_STEP_COUNT, STEP_COUNT = 7, 500, 600
OPTIONS = ["--workers", 1, "--checkpoint-interval", 0.5, "--failure-timeout", 2]


def check_extension(scenario: Scenario) -> Verdict:
    program = scenario.build_program("step_printing_model.cpp")
    machines = NetworkMachines(scenario, NODE_COUNT)
    *other_nodes, cut_node = range(NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, OPTIONS, [program, FIRST_STEP_COUNT])
    wait_until(machines.get_acknowledged_position, "a checkpoint")
    machines.set_cut([cut_node], other_nodes)
    position = machines.get_acknowledged_position()
    wait_until(lambda: machines.get_acknowledged_position() > position + 50, "checkpoints without the cut-off node")
    statuses = stop_all([machines.agents[node] for node in other_nodes])
    require(set(statuses) == {143}, f"the stop gave the statuses {statuses}")

    position = machines.get_acknowledged_position()
    if scenario.is_control:
        machines.kill_nodes([cut_node])
    for node in range(NODE_COUNT) if scenario.is_control else other_nodes:
        machines.start_node(node, [*OPTIONS, "--resume"], [program, STEP_COUNT])
    wait_until(lambda: machines.get_acknowledged_position() > position, "a checkpoint of the extended run")
    machines.set_cut([cut_node], other_nodes, False)
    statuses = wait_for_all([machines.agents[node] for node in other_nodes], 60)
    last_lines = machines.agents[0].output.splitlines()[-1:]
    return (
        set(statuses) == {0} and last_lines == [f"step {STEP_COUNT}"],
        f"status 0 after step {STEP_COUNT}",
        f"statuses {set(statuses)} after {last_lines}; {select_error(machines.agents[0].error)}",
    )


run_scenario(check_extension)
