"""Bug: SIGTERM to three adjacent nodes of many lets them leave with all copies of a pack, and the run waits for ever.

The manual promises that the others recover from SIGTERM to at most half of the nodes. The signalled nodes keep running
for a failure timeout, but their copies are not moved.

Trigger: `reprise node` on 9 machines. The nodes 0, 1 and 2 get SIGTERM.

Control: The nodes 0, 3 and 6 get SIGTERM.
"""

import signal

from harness.machines import NetworkMachines
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT = 9, 600


def check_statuses(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("step_printing_model.cpp"), STEP_COUNT]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--workers", 1], command)
    wait_until(lambda: machines.get_acknowledged_position() > 0, "a checkpoint")
    signalled_nodes = [0, 3, 6] if scenario.is_control else [0, 1, 2]
    for node in signalled_nodes:
        machines.agents[node].send_signal(signal.SIGTERM)
    statuses = wait_for_all([agent for node, agent in machines.agents.items() if node not in signalled_nodes], 70)
    messages = {machines.read_status(node)["message"][:160] for node in range(NODE_COUNT)}
    return set(statuses) == {0}, "status 0 on the other nodes within 70 s", f"{statuses}; {max(messages, key=len)}"


run_scenario(check_statuses)
