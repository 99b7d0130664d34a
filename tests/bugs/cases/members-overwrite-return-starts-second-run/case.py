"""Bug: A drained machine that repeats its command with --overwrite starts a second run beside the live one. That
deletes the live run's checkpoints in the --checkpoint-directory, and prints every line again.

Promises: M8, M3, P7, S1.

Trigger: The returning machines are the whole --hosts list, and the others have joined. Their disks are intact, and they
reach the others. The case delays the answers of the others by 1 s, with a --failure-timeout of 4 s. If the disk's fsync
is faster than a TLS handshake, no delay is needed.

Cause: With --overwrite, choose_members() discards the saved membership, so the listed machines count as all nodes. The
election then waits for none of the added nodes, and may_discard_live_run() does not apply.

Control: The commands have no --overwrite.
"""

import signal
import time

from growing_cluster import GrowingCluster
from harness.processes import require, send_signal, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_return(scenario: Scenario) -> Verdict:
    cluster = GrowingCluster(scenario, 1, 3, is_working_directory_shared=True)
    options = ["--checkpoint-directory", scenario.create_directory("checkpoints"), "--failure-timeout", 4]
    options += [] if scenario.is_control else ["--overwrite"]
    cluster.start_machines([0], *options)
    cluster.wait_for_checkpoints(0, 2)
    cluster.join_machines([1, 2], *options)
    drain = cluster.start_client(1, "drain", 0).wait_for_exit()
    require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    require(cluster.agents.pop(0).wait_for_exit().status == 143, "node 0 did not exit with status 143")
    cluster.wait_for_checkpoints(1, 2)

    other_agent_ids = [agent.pid for agent in cluster.agents.values()]
    send_signal(other_agent_ids, signal.SIGSTOP)
    cluster.start_machines([0], *options)
    time.sleep(1)
    send_signal(other_agent_ids, signal.SIGCONT)
    wait_until(lambda: cluster.query_status(0)["state"] == "running", "an epoch with node 0")
    time.sleep(3)
    status = cluster.finish_run()
    lines = cluster.read_lines()
    return (
        status == 0 and lines == cluster.expected_lines,
        f"status 0 and {len(cluster.expected_lines)} lines",
        f"status {status} and {len(lines)} lines, of which {len(lines) - len(set(lines))} are repeats",
    )


run_scenario(check_return)
