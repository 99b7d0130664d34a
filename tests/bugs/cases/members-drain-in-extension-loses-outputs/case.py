"""Bug: In an extension on separate disks, `reprise drain` of rank 0 succeeds although that machine alone has the
outputs of the earlier invocation. After its disk is erased, the run ends with status 0 without them, and no message
names them.

Promises: M3, M10, M13, O2.

Trigger: A run of 100 steps finishes, and is extended with --resume. Its first machine is then drained.

Cause: clean_up_outputs() releases the copies at the end of the first invocation. Neither the extension nor
MembershipChanger::are_copies_rebuilt() takes the released versions into account.

Control: The first invocation is stopped with SIGTERM instead of finishing.
"""

from growing_cluster import GrowingCluster
from harness.processes import require, stop_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_outputs(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 4, 4)
    program = cluster.command[0]
    cluster.command = [program, 3000 if scenario.is_control else 100]
    cluster.start_machines([0, 1, 2, 3])
    if scenario.is_control:
        cluster.wait_for_checkpoints(0, 4)
        stop_all(list(cluster.agents.values()))
    require(cluster.wait_for_exit() == (143 if scenario.is_control else 0), "the first invocation failed")
    cluster.command = [program, 3000]
    cluster.start_machines([0, 1, 2, 3], "--resume")
    wait_until(lambda: cluster.get_checkpoint_position(1) > 1000, "a checkpoint of the extension")
    drain = cluster.start_client(1, "drain", 0).wait_for_exit()
    if drain.status not in (0, None):
        return True, "no success while the disk is needed", drain.describe_result()
    require(cluster.agents.pop(0).wait_for_exit().status == 143, "node 0 did not exit with status 143")
    cluster.erase_disk(0)
    status = cluster.finish_run()
    missing_files = cluster.list_missing_files(cluster.find_coordinator())
    return (
        status == 0 and not missing_files,
        f"status 0 and {len(cluster.expected_files)} files on the machine of rank 0",
        f"status {status}, missing files {missing_files}",
    )


run_scenario(check_outputs)
