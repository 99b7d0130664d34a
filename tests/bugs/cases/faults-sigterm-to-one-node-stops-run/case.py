"""Bug: Promises: U11 (SIGTERM to a few nodes: these leave and the others recover), F1.

Trigger: `reprise node --spares 2` on 3 machines (one active node); SIGTERM to machine 0 alone, as at its shutdown.
The control sends SIGKILL.

The control sends SIGKILL.
"""

import signal
import subprocess

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, send_signal
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), "1000", "0"]
    reference = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    machines = NetworkMachines(scenario, 3)
    for node in range(3):
        machines.start_node(node, ["--spares", 2], command)
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint")
    send_signal([machines.agents[0].pid], signal.SIGKILL if scenario.is_control else signal.SIGTERM)
    poll_until(lambda: all(agent.poll() is not None for agent in machines.agents.values()), 70)
    statuses = [machines.agents[node].poll() for node in (1, 2)]
    output = "".join(read_text(f"node-{node}.stdout") for node in range(3))
    return (
        statuses == [0, 0] and output == reference.communicate()[0],
        "a spare to take over, and status 0 on nodes 1 and 2",
        f"statuses {statuses} and output {output!r}",
    )


run_scenario(check_recovery)
