"""Bug: Promises: F7 (without a quorum the run waits), F1, B3, U15 (a returned machine rejoins with the same command).

Trigger: `reprise node` on 3 machines, default settings. Machines 1 and 2 lose power for 8 s and reboot; their
agents start 20 s after their network.

In the control, the agents start as soon as the network is up.
"""

import subprocess
import time

from harness.machines import NetworkMachines
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, SURVIVING_NODES, REBOOTED_NODES = 3, [0], [1, 2]
POWER_OFF_SECONDS, BOOT_SECONDS = 8, 20


def check_recovery(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), "2000", "0"]
    reference = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    machines = NetworkMachines(scenario, NODE_COUNT)
    for node in range(NODE_COUNT):
        machines.start_node(node, [], command)
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint")
    machines.set_cut(SURVIVING_NODES, REBOOTED_NODES)  # A machine without power sends no FIN or RST.
    machines.kill_nodes(REBOOTED_NODES)
    time.sleep(POWER_OFF_SECONDS + (BOOT_SECONDS if scenario.is_control else 0))
    machines.set_cut(SURVIVING_NODES, REBOOTED_NODES, False)
    time.sleep(0 if scenario.is_control else BOOT_SECONDS)
    for node in REBOOTED_NODES:
        machines.start_node(node, [], command)
    poll_until(lambda: all(agent.poll() is not None for agent in machines.agents.values()), 45)
    statuses = [agent.poll() for agent in machines.agents.values()]
    output = "".join(read_text(f"node-{node}.stdout") for node in range(NODE_COUNT))
    return (
        statuses == [0] * NODE_COUNT and output == reference.communicate()[0],
        "the survivor to wait, and the run to finish with status 0 once the machines are back",
        f"statuses {statuses} at most 45 s after the restart; node 0: {read_text('node-0.stderr').splitlines()[-1:]}",
    )


run_scenario(check_recovery)
