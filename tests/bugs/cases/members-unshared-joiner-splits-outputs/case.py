"""Bug (K12): A machine that joins without the shared working directory can get rank 0. The run then ends with status 0,
with the earlier outputs on the shared file system and the later ones on that machine's disk.

Promises: O2, O4.

Trigger: Two machines share the working directory. A third one, which has an empty directory there, joins. The first two
are drained.

Cause: SharingDetector asks only the machines that are present when a directory is first used in an epoch, and the
outputs that it has found shared have no copies.

Control: The third machine shares the directory.
"""

from growing_cluster import GrowingCluster
from harness.processes import poll_until, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_outputs(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 2, 3)
    shared_directory = scenario.create_directory("shared")
    run_checked("mount", "-t", "tmpfs", "tmpfs", shared_directory)
    for index in range(3 if scenario.is_control else 2):
        run_checked("mount", "--bind", shared_directory, cluster.get_working_directory(index))
    cluster.start_machines([0, 1])
    cluster.wait_for_checkpoints(0, 4)
    cluster.start_machines([2])
    poll_until(lambda: 2 in cluster.query_status(0)["workers"], 10)
    if cluster.start_client(0, "drain", 0, 1).wait_for_exit().status != 0:
        return True, "no drain onto a machine without the directory", "that"
    for index in (0, 1):
        cluster.agents.pop(index).wait_for_exit()
    status = cluster.finish_run()
    missing_counts = [len(cluster.list_missing_files(index)) for index in (0, 2)]
    return (
        status == 1 or (status == 0 and 0 in missing_counts),
        f"an error, or all {len(cluster.expected_files)} files in one directory",
        f"status {status}, and {missing_counts} missing files in the shared directory and on machine 2",
    )


run_scenario(check_outputs)
