"""Bug: Promises: U11 (SIGTERM gives a final checkpoint and status 143, or the nodes leave and the others recover).

Trigger: `reprise node --spares 4` on 7 machines; SIGTERM to the 3 active ones. The control signals one of them.
"""

import signal

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, send_signal
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, SPARE_COUNT = 7, 4


def check_exit(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), "2000", "0"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--spares", SPARE_COUNT, "--workers", 1], command)
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint")
    active_nodes = machines.read_status(0)["workers"]
    require(active_nodes == [0, 1, 2], f"the active nodes are {active_nodes}")
    send_signal([machines.agents[node].pid for node in active_nodes[: 1 if scenario.is_control else 3]], signal.SIGTERM)
    poll_until(lambda: all(agent.poll() is not None for agent in machines.agents.values()), 60)
    statuses = [machines.agents[node].poll() for node in range(NODE_COUNT)]
    return (
        statuses[3:] in ([0] * SPARE_COUNT, [143] * SPARE_COUNT),
        "a recovery and status 0, or a final checkpoint and status 143, within 60 s",
        f"statuses {statuses}; message '{machines.read_status(3)['message']}'; {machines.agents[3].error[-500:]!r}",
    )


run_scenario(check_exit)
