"""Bug: The failed disk of rank 0 ends the run if `main` keeps a log open and checks its writes.

Trigger: `reprise node` on 3 machines and a spare. The file system of node 0 starts to return EIO.

Control: The processes of node 0 die together with its disk.
"""

from harness.disk_image import DiskImage
from harness.machines import NetworkMachines
from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome

NODE_COUNT, FAULTY_NODE, STEP_COUNT = 4, 0, 400


def check_recovery(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp")]
    machines = NetworkMachines(scenario, NODE_COUNT)
    disk = DiskImage(machines.disks[FAULTY_NODE])
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--spares", 1, "--workers", 1], command)
    wait_until(lambda: machines.get_acknowledged_position() > 100, "a checkpoint")
    if scenario.is_control:
        machines.kill_nodes([FAULTY_NODE])
    disk.discard_unsynced_writes()
    statuses = wait_for_all([agent for node, agent in machines.agents.items() if node != FAULTY_NODE], 60)
    steps = [int(line.split()[0]) for line in read_text(machines.disks[-1] / "log.txt").splitlines()]
    return (
        select_outcome(statuses == [0, 0, 0] and steps == list(range(STEP_COUNT)), statuses == [1, 1, 1]),
        f"status 0 on the other nodes, and {STEP_COUNT} rows",
        f"statuses {statuses}, {len(steps)} rows, {machines.agents[0].error.splitlines()[-1:]}",
    )


run_scenario(check_recovery)
