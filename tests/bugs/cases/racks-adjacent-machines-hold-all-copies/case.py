"""Bug: Three adjacent machines of the host list hold every copy of some tiles, so their loss loses the checkpoint.

Trigger: The machines 4, 5 and 6 of 12 are lost at once.

Control: The machines 1, 6 and 11 are lost.
"""

from harness.machines import NetworkMachines
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT = 12, 1000


def check_recovery(scenario: Scenario) -> Verdict:
    program = scenario.build_program("stepping_model.cpp")
    reference = scenario.start_process([program, STEP_COUNT, 0], name="reference")
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--workers", 1, "--checkpoint-interval", 0], [program, STEP_COUNT, 0])
    wait_until(machines.get_acknowledged_position, "a checkpoint", 90)
    lost_nodes = [1, 6, 11] if scenario.is_control else [4, 5, 6]
    machines.kill_nodes(lost_nodes)
    statuses = wait_for_all([agent for node, agent in machines.agents.items() if node not in lost_nodes], 40)
    status = machines.read_status(0)
    actual = (set(statuses), status["epoch"] > 1, machines.agents[0].output)
    reference.wait_for_exit()
    expected = ({0}, True, reference.output)
    return actual == expected, expected, f"{actual}; {status['message']}"


run_scenario(check_recovery)
