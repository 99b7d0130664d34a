"""Bug: With one machine present, checkpoints in an unmounted --checkpoint-directory are acknowledged and lost (K20, B3;
K1).

Trigger: `reprise node` on one of two machines, with `--startup-timeout`. The mount point of the shared file system is
an empty directory there. The machine is lost after several checkpoints, and the other one resumes from the shared
directory. In the control, the file system is mounted.
Cause: the directory is only checked from a second machine, and needs no marker from before the run.
"""

import os

from harness.machines import NetworkMachines, mount_disk
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_checkpoints(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("selectable_model.cpp"), 1000000, "-"]
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "fast")
    machines = NetworkMachines(scenario, 2)
    shared_file_system = scenario.create_directory("shared-file-system")
    mount_point = scenario.create_directory("scratch")
    source = shared_file_system if scenario.is_control else scenario.create_directory("empty-mount-point")
    words = [*machines.get_command_prefix(0), *mount_disk(source, mount_point, scenario.directory)]
    words += [*mount_disk(machines.disks[0], machines.mount_point, machines.mount_point), scenario.reprise, "node"]
    words += [*scenario.get_node_arguments(machines.hosts, 0), "--run-directory", "run", "--workers", 1]
    words += ["--startup-timeout", 1, "--checkpoint-directory", mount_point / "tide"]
    agent = machines.agents[0] = scenario.start_process([*words, "--", *command])
    poll_until(lambda: machines.get_acknowledged_position() > 300 or agent.poll() is not None, 30)
    machines.kill_nodes([0])
    position = machines.get_acknowledged_position()
    require(position or not scenario.is_control, f"no checkpoint was acknowledged: {agent.error}")
    positions = [entry["position"] for entry in scenario.list_checkpoints(shared_file_system / "tide")]
    return (
        position == 0 or max(positions, default=0) >= position,
        f"no acknowledged checkpoint, or that at task {position} on the shared file system",
        f"the checkpoints {positions} there",
    )


run_scenario(check_checkpoints)
