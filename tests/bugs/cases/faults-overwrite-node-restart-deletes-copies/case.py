"""Bug: Promises: B3, F3 (an acknowledged checkpoint survives a power loss), U15 (a node rejoins "when the same command
is started again"), U9.

Trigger: `reprise node --overwrite` on 7 machines. Machines 2-4 lose power with intact disks, and the operator (or
systemd) starts the same command

The control omits --overwrite.
"""

import subprocess
import time

from harness.machines import NetworkMachines
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, FAILED_NODES = 7, [2, 3, 4]


def check_recovery(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp", output="model")
    command = [model, "2000", "0"]
    reference = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    options = [] if scenario.is_control else ["--overwrite"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, options, command)
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint")
    machines.kill_nodes(FAILED_NODES)  # A rack loses power. Its disks are intact.
    position = machines.get_acknowledged_position()
    time.sleep(2)
    for node in FAILED_NODES:
        machines.start_node(node, options, command)
    poll_until(lambda: all(agent.poll() is not None for agent in machines.agents.values()), 60)
    statuses = [agent.poll() for agent in machines.agents.values()]
    output = "".join(read_text(f"node-{node}.stdout") for node in range(NODE_COUNT))
    return (
        statuses == [0] * NODE_COUNT and output == reference.communicate()[0],
        f"the run to resume from the checkpoint at task {position} and finish with status 0",
        f"statuses {statuses} after at most 60 s, output {output!r}; {machines.read_status(0)['message'][:170]}",
    )


run_scenario(check_recovery)
