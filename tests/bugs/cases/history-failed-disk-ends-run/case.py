"""Bug: The failed disk of one node ends the whole run if tasks write output files, although a spare is ready.

Trigger: `reprise node` on 3 machines and a spare with separate disks, default settings. The file system of node 1's
run directory starts to return EIO. In the control, the node's processes die together with the disk.

In the control, the same disk fails and the node's processes are killed with it.
"""

import subprocess
from pathlib import Path

from harness.disk_image import DiskImage, crash_machine
from harness.machines import NetworkMachines
from harness.processes import poll_until, require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, FAILED_NODE = 4, 1


def check_run(scenario: Scenario) -> Verdict:
    model = scenario.build_program("output_writer.cpp", output="model")
    Path("reference").mkdir()
    reference = subprocess.Popen([model], cwd="reference", stdout=subprocess.PIPE, text=True)
    machines = NetworkMachines(scenario, NODE_COUNT)
    run_checked("mount", "--make-rshared", "/")  # An unmount must reach the machines' mount namespaces.
    disk = DiskImage(f"machine-{FAILED_NODE}/run")
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--spares", 1], [model])
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint")
    if scenario.is_control:
        crash_machine([machines.agents[FAILED_NODE]], [disk])
    else:
        disk.discard_unsynced_writes()
    agents = [agent for node, agent in machines.agents.items() if node != FAILED_NODE]
    poll_until(lambda: all(agent.poll() is not None for agent in agents), 40)
    statuses = [agent.poll() for agent in agents]
    return (
        statuses == [0] * len(agents) and read_text("node-0.stdout") == reference.communicate()[0],
        "the spare to replace the node, and status 0 on the 3 healthy machines",
        f"statuses {statuses}; node 0: {read_text('node-0.stderr').splitlines()[-1:]}",
    )


run_scenario(check_run)
