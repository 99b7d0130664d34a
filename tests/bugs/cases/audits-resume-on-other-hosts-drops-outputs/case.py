"""Bug: A resume of a shared run directory on other hosts omits the earlier outputs, and deletes their copies.

The mark of the delivered files is in node-0 of the run directory, and is taken for a property of the machine. On the
new host it says that the missing files were delivered there, so they count as removed by the user.

Trigger: The run directory is shared, and the working directory is on each host's own disk. The run is stopped by
SIGTERM, and resumed on three other hosts.

Control: node-0/delivered-outputs is removed before the resume.
"""

from harness.machines import NetworkMachines, mount_disk
from harness.processes import Process, require, stop_all, wait_for_all, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

NODE_COUNT, FILE_COUNT = 3, 150


def check_outputs(scenario: Scenario) -> Verdict:
    program = scenario.build_program("numbered_outputs.cpp")
    machines = NetworkMachines(scenario, 2 * NODE_COUNT)
    run_directory = scenario.directory / "shared-run"

    def start_node(first_machine: int, node: int, *options: str) -> Process:
        machine = first_machine + node
        words: list[object] = [*machines.get_command_prefix(machine)]
        words += ["unshare", "--uts", "sh", "-ec", 'hostname "$0"; exec "$@"', f"host-{machine}"]
        words += [*mount_disk(machines.disks[machine], machines.mount_point, machines.mount_point), scenario.reprise]
        words += ["node", *scenario.get_node_arguments(machines.hosts[first_machine:][:NODE_COUNT], node)]
        words += ["--run-directory", run_directory, "--workers", 1, "--checkpoint-interval", 0.3]
        return scenario.start_process([*words, *options, "--", program])

    agents = [start_node(0, node) for node in range(NODE_COUNT)]
    wait_until(lambda: read_status(run_directory / "node-0")["last_acknowledged_position"] > 60, "60 steps")
    statuses = stop_all(agents)
    require(set(statuses) == {143}, f"the stop gave the statuses {statuses}")
    if scenario.is_control:
        (run_directory / "node-0/delivered-outputs").unlink(missing_ok=True)
    statuses = wait_for_all([start_node(NODE_COUNT, node, "--resume") for node in range(NODE_COUNT)])
    file_count = len(list(machines.disks[NODE_COUNT].glob("out/*.txt")))
    pack_count = len(list(run_directory.glob("node-*/checkpoints/output-*.pack")))
    return (
        set(statuses) == {0} and file_count == FILE_COUNT,
        f"status 0 and {FILE_COUNT} files on the new host of rank 0",
        f"statuses {statuses} and {file_count} files; {pack_count} packs of outputs remain",
    )


run_scenario(check_outputs)
