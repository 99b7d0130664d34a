"""Bug: If the coordinator's disk hangs, lines of standard output appear twice.

Trigger: `reprise node --spares 1` on 4 machines. The file system of node 0 is frozen while the program prints.

Control: All processes of node 0 are suspended instead.
"""

from harness.disk_image import DiskImage, suspend_processes
from harness.processes import poll_until, require, run_checked
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT, TIMEOUT_SECONDS = 1500, 100


def check_lines(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), STEP_COUNT, 1]
    cluster = Cluster(scenario, 4)
    disk = DiskImage(cluster.get_disk(0))
    cluster.get_working_directory(0).mkdir()
    cluster.start_nodes(["--spares", 1], command)
    cluster.wait_for_line("step 700 ")
    if scenario.is_control:
        suspend_processes([cluster.agents[0]])
    else:
        run_checked("fsfreeze", "--freeze", disk.mount_point)
    try:
        has_ended = poll_until(lambda: cluster.agents[1].poll() is not None, TIMEOUT_SECONDS, 0.2)
        lines = cluster.read_lines()
    finally:
        if not scenario.is_control:
            run_checked("fsfreeze", "--unfreeze", disk.mount_point)
    require(has_ended, f"the run has not ended within {TIMEOUT_SECONDS} s")
    expected = f"{STEP_COUNT + 1} lines, {STEP_COUNT + 1} distinct"
    actual = f"{len(lines)} lines, {len(set(lines))} distinct"
    return actual == expected, expected, actual


run_scenario(check_lines)
