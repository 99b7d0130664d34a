"""Bug: A node that has not mounted the --checkpoint-directory saves the only copy of its tiles on its own disk.

Nothing notices that. The checkpoints are acknowledged and the earlier, complete ones are deleted. After the loss of
that one machine the recovery waits for ever, and the shared directory holds no checkpoint that can be resumed.

Trigger: Node 2 of 3 reboots, and its agent starts while the mount point of the shared file system is an empty
directory. It becomes active again in a handover. Several checkpoints later, its machine is lost.

Control: The shared file system is mounted after the reboot.
"""

from harness.machines import NetworkMachines, mount_disk
from harness.processes import poll_until, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT = 3, 800


def check_recovery(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("step_printing_model.cpp"), STEP_COUNT]
    machines = NetworkMachines(scenario, NODE_COUNT)
    shared_file_system = scenario.create_directory("shared-file-system")
    mount_point = scenario.create_directory("scratch")

    def start_node(index: int, is_mounted: bool) -> None:
        source = shared_file_system if is_mounted else scenario.create_directory(f"empty-mount-point-{index}")
        words = [*machines.get_command_prefix(index), *mount_disk(source, mount_point, scenario.directory)]
        words += [*mount_disk(machines.disks[index], machines.mount_point, machines.mount_point), scenario.reprise]
        words += ["node", *scenario.get_node_arguments(machines.hosts, index), "--run-directory", "run"]
        words += ["--workers", 1, "--checkpoint-interval", 0.3, "--checkpoint-directory", mount_point / "tide"]
        machines.agents[index] = scenario.start_process([*words, "--", *command], name=f"node-{index}")

    for index in range(NODE_COUNT):
        start_node(index, True)
    wait_until(lambda: machines.get_acknowledged_position() > 0, "a checkpoint")
    machines.kill_nodes([2])
    wait_until(lambda: machines.read_status(0)["workers"] == [0, 1], "a recovery without node 2")
    start_node(2, scenario.is_control)
    # A node that is refused, or that stays a spare, is correct too.
    poll_until(lambda: 2 in machines.read_status(0)["workers"] or machines.get_acknowledged_position() > 300, 40)
    position = machines.get_acknowledged_position()
    wait_until(lambda: machines.get_acknowledged_position() > position + 100, "checkpoints after the handover")
    machines.kill_nodes([2])
    statuses = wait_for_all([machines.agents[0], machines.agents[1]], 40)
    messages = [line for line in machines.agents[0].error.splitlines() if "waiting" in line]
    return statuses == [0, 0], "status 0 on the nodes 0 and 1 within 40 s", f"{statuses}; {messages[:1]}"


run_scenario(check_recovery)
