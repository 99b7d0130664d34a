"""Bug: With `--checkpoint-interval 0`, a node whose disk hangs stays in the run, and `request_checkpoint` never ends.

Trigger: `reprise node --spares 1` on 3 machines. The file system of the spare is frozen before the program requests
its second checkpoint.

Control: `--checkpoint-interval 3600`, with the same frozen file system.
"""

from harness.disk_image import DiskImage
from harness.processes import poll_until, run_checked, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NODE_COUNT, SPARE_NODE, TIMEOUT_SECONDS = 3, 2, 100


def check_checkpoint(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp")]
    cluster = Cluster(scenario, NODE_COUNT)
    disk = DiskImage(cluster.get_disk(SPARE_NODE))
    cluster.get_working_directory(SPARE_NODE).mkdir()
    cluster.start_nodes(["--spares", 1, "--checkpoint-interval", 3600 if scenario.is_control else 0], command)
    wait_until(lambda: len(cluster.query_status(0).get("etcd_nodes", [])) == 3, "three etcd members")
    cluster.wait_for_line("step 5")
    run_checked("fsfreeze", "--freeze", disk.mount_point)
    try:
        is_saved = poll_until(lambda: "saved" in cluster.read_lines(), TIMEOUT_SECONDS, 0.2)
        status = cluster.query_status(0)
    finally:
        run_checked("fsfreeze", "--unfreeze", disk.mount_point)
    return (
        is_saved,
        f"the requested checkpoint within {TIMEOUT_SECONDS} s",
        f"last line {cluster.read_lines()[-1]!r}, spares {status['spares']}, message {status['message']!r}",
    )


run_scenario(check_checkpoint)
