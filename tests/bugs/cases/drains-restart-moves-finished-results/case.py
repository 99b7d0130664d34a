"""Bug: After rank 0 has moved, the end of an extension or a branch removes the files that `main` wrote in an earlier,
finished invocation from their only working directory. The log says that they were regenerated, which they were not.

Promise: F1, P3, M14.
Trigger: no fault. On separate disks, a run writes summary-calm-50 at its end, and is extended. The agent of rank 0 is
restarted with SIGTERM, as in a rolling restart. The control restarts node 2.
"""

import signal
import struct
from pathlib import Path

from harness.processes import require, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

SLEEP_TABLE = Path("/dev/shm/microseconds")
OPTIONS, FILE_NAME = ["--checkpoint-interval", 0.5, "--spares", 1], "summary-calm-50"


def check_files(scenario: Scenario) -> Verdict:
    model = scenario.build_program("year.cpp")
    cluster = Cluster(scenario, 4)
    SLEEP_TABLE.write_bytes(bytes(8))
    require(cluster.run_to_end(OPTIONS, [model, 50, "calm"]) == 0, "the first invocation failed")
    content = cluster.read_files(0)[FILE_NAME]
    position = cluster.get_checkpoint_position()
    SLEEP_TABLE.write_bytes(struct.pack("II", 20000, 0))
    options, command = [*OPTIONS, "--resume"], [model, 2000, "calm"]
    cluster.start_nodes(options, command)
    wait_until(lambda: cluster.get_checkpoint_position() > position + 100, "checkpoints of the extension")
    node = 2 if scenario.is_control else 0
    cluster.agents[node].send_signal(signal.SIGTERM)
    require(cluster.agents[node].wait_for_exit().status == 143, f"node {node} was not drained")
    cluster.start_node(node, options, command)
    wait_until(lambda: node in cluster.query_status(1)["spares"], f"the return of node {node}")
    SLEEP_TABLE.write_bytes(bytes(8))
    require(cluster.wait_for_exit(90) == 0, f"the extension failed: {cluster.read_error()}")
    holders = [index for index in range(4) if cluster.read_files(index).get(FILE_NAME) == content]
    return bool(holders), f"{FILE_NAME} in a working directory", f"it on {holders}; {cluster.read_error()}"


run_scenario(check_files)
