"""Bug: If the link of rank 0's machine carries only small packets, that machine keeps its rank. Checkpoints stop
without a message, and the run does not end after the program's last line.

Promise: K11, K12, and "cannot reach each other, or only with small packets" in docs/recovery.md.
Trigger: 4 active machines and 2 spares with separate disks, and tasks whose messages are small. Node 0's switch port
drops packets above 1,500 bytes in both directions, while all machines have an MTU of 9,000.
"""

import struct
from pathlib import Path

from harness.machines import NetworkMachines
from harness.processes import poll_until, run_checked, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict

NODE_COUNT, TIMEOUT_SECONDS = 6, 120
TASK_TABLE = Path("/dev/shm/task-microseconds")


def check_delivery(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("sized_outputs.cpp"), 30, 20000]
    _, expected_files = scenario.run_reference(command)
    TASK_TABLE.write_bytes(struct.pack("I", 150000))
    machines = NetworkMachines(scenario, NODE_COUNT)
    for index in range(NODE_COUNT):
        run_checked("ip", "link", "set", f"port{index}", "mtu", 9000)
        machines.configure_machine(index, ["link set eth0 mtu 9000 gso_max_segs 1"])
    for index in range(NODE_COUNT):
        machines.start_node(index, ["--quiet", "--workers", 1, "--spares", 2, "--checkpoint-interval", 1], command)
    wait_until(lambda: machines.get_acknowledged_position() > 0, "a checkpoint")
    machines.wait_for_next_checkpoint()
    if not scenario.is_control:
        run_checked("ip", "link", "set", "port0", "mtu", 1500)
    has_ended = poll_until(lambda: any(agent.poll() == 0 for agent in machines.agents.values()), TIMEOUT_SECONDS, 0.2)
    status = max(map(machines.read_status, range(NODE_COUNT)), key=lambda status: status["epoch"])
    files = read_tree(machines.disks[(status["workers"] or [0])[0]])
    file_count = sum(files.get(name) == content for name, content in expected_files.items())
    return (
        has_ended and file_count == len(expected_files),
        f"the end of the run within {TIMEOUT_SECONDS} s, and {len(expected_files)} files",
        f"{file_count} files, and the state {status['state']} in epoch {status['epoch']}: {status['message'][:200]}",
    )


run_scenario(check_delivery)
