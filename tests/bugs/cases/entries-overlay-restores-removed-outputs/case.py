"""Bug: On an overlay file system, a resume recreates the outputs that the user has removed.

If its layers are on different file systems, a file has another device number than its directory. So the id of the file
system is that of the file itself at the delivery, and that of the mount after the removal.

Trigger: separate disks, and `out/` is such an overlay, as in a container. Control: both layers are on one file system.
"""

from harness.machines import NetworkMachines
from harness.processes import require, run_checked, stop_all, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, REMOVED_COUNT = 3, 10
OPTIONS = ["--workers", 1, "--checkpoint-interval", 0.3]


def check_outputs(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("numbered_outputs.cpp")]
    machines = NetworkMachines(scenario, NODE_COUNT)
    layer_directory = scenario.create_directory("layers")
    run_checked("mount", "-t", "tmpfs", "tmpfs", layer_directory)
    lower = scenario.create_directory("layers/lower" if scenario.is_control else "lower")
    upper, work = scenario.create_directory("layers/upper"), scenario.create_directory("layers/work")
    output_directory = scenario.create_directory(machines.disks[0] / "out")
    mount_options = f"lowerdir={lower},upperdir={upper},workdir={work},xino=off"
    run_checked("mount", "-t", "overlay", "-o", mount_options, "overlay", output_directory)
    for node in range(NODE_COUNT):
        machines.start_node(node, OPTIONS, command)
    wait_until(lambda: machines.get_acknowledged_position() > 90, "90 steps")
    statuses = stop_all(list(machines.agents.values()))
    require(set(statuses) == {143}, f"the stop gave the statuses {statuses}")

    removed_paths = [output_directory / f"{step}.txt" for step in range(REMOVED_COUNT)]
    for path in removed_paths:
        path.unlink()
    for node in range(NODE_COUNT):
        machines.start_node(node, [*OPTIONS, "--resume"], command)
    statuses = wait_for_all(machines.agents.values())
    require(set(statuses) == {0}, f"the resume gave the statuses {statuses}")
    recreated_count = sum(path.exists() for path in removed_paths)
    return recreated_count == 0, "no recreated file", f"{recreated_count} recreated files"


run_scenario(check_outputs)
