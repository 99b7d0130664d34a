"""Bug: While the coordinator's disk is full, a recovery of `./model | cat` ends the run, which writes no file.

Trigger: `reprise node` on 3 machines and 2 spares. Another file fills the disk of node 0, and checkpoints continue.
Then node 2 is killed.

Control: The same faults, but the model is started without a script.
"""

import subprocess

from harness.disk_image import DiskImage
from harness.machines import NetworkMachines
from harness.processes import poll_until, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

NODE_COUNT, FULL_NODE, KILLED_NODE = 5, 0, 2


def check_recovery(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("large_frame_model.cpp", output="model"), "2000000"]
    if not scenario.is_control:
        command = ["bash", "-c", " ".join(command) + " | cat"]
    machines = NetworkMachines(scenario, NODE_COUNT)
    disk = DiskImage(machines.disks[FULL_NODE])
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--spares", 2, "--workers", 1], command)
    wait_until(lambda: machines.get_acknowledged_position() > 0, "a checkpoint")
    script = "fallocate --length 3G filler; dd if=/dev/zero of=remainder bs=4k"
    subprocess.run(["sh", "-c", script], cwd=disk.mount_point, capture_output=True)
    for _ in range(3):
        position = machines.get_acknowledged_position()
        wait_until(lambda: machines.get_acknowledged_position() > position, "a checkpoint with the full disk")
    machines.kill_nodes([KILLED_NODE])
    witness = machines.agents[1]

    def has_recovered() -> bool:
        status = machines.read_status(1)
        return bool(status["epoch"] > 1 and status["last_acknowledged_position"] > position + 10000)

    poll_until(lambda: has_recovered() or witness.poll() is not None, 60)
    return (
        select_outcome(has_recovered() and witness.poll() is None, witness.poll() == 1),
        "a recovery and further checkpoints",
        f"exit status {witness.poll()}, {witness.error.splitlines()[-1:]}",
    )


run_scenario(check_recovery)
