"""Bug: A drain of rank 0 ends the run with status 1, since the next rank 0 keeps an older copy of the history (M1, H3).

Trigger: separate disks. Rank 0 moves from node 0 to node 4 in the first invocation. The extension starts without node
4, which returns, takes rank 0 for its outputs, and is drained many checkpoints later. In the control, node 4 is present
from the start of the extension.
"""

import signal
import struct
from pathlib import Path

from harness.processes import require, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict

SLEEP_TABLE = Path("/dev/shm/microseconds")
OPTIONS = ["--checkpoint-interval", 0.5, "--spares", 1]


def set_task_time(microseconds: int) -> None:
    with open(SLEEP_TABLE, "r+b", buffering=0) as table:
        table.write(struct.pack("II", microseconds, 0))


def wait_for_checkpoints(cluster: Cluster, count: int) -> None:
    for _ in range(count):
        position = cluster.get_checkpoint_position(1)
        wait_until(lambda: cluster.get_checkpoint_position(1) > position, f"a checkpoint after task {position}")


def drain_node(cluster: Cluster, index: int) -> None:
    cluster.agents[index].send_signal(signal.SIGTERM)
    cluster.agents.pop(index).wait_for_exit()


def select_history(files: dict[str, bytes]) -> dict[str, bytes]:
    return {name: content for name, content in files.items() if name.startswith("history.zarr")}


def check_history(scenario: Scenario) -> Verdict:
    model = scenario.build_program("year.cpp")
    SLEEP_TABLE.write_bytes(bytes(8))
    expected_files = select_history(scenario.run_reference([model, 1500, "calm"])[1])
    cluster = Cluster(scenario, 5)
    set_task_time(10000)
    cluster.start_nodes(OPTIONS, [model, 600, "calm"])
    wait_until(lambda: cluster.get_checkpoint_position(1) > 1000, "the first records")
    drain_node(cluster, 0)
    cluster.start_node(0, OPTIONS, [model, 600, "calm"])
    wait_until(lambda: 0 in cluster.query_status(1)["spares"], "the return of node 0")
    set_task_time(0)
    require(cluster.wait_for_exit() == 0 and cluster.find_coordinator() == 4, "the first invocation failed")

    set_task_time(200000)
    options, command = [*OPTIONS, "--resume"], [model, 1500, "calm"]
    for index in range(5 if scenario.is_control else 4):
        cluster.start_node(index, [*options, *([] if scenario.is_control else ["--startup-timeout", 2])], command)
    wait_for_checkpoints(cluster, 1)
    if not scenario.is_control:
        cluster.start_node(4, options, command)
    wait_until(lambda: cluster.query_status(1)["workers"][:1] == [4], "rank 0 on node 4")
    set_task_time(10000)
    wait_for_checkpoints(cluster, 8)
    drain_node(cluster, 4)
    set_task_time(0)
    if (status := cluster.wait_for_exit(60)) != 0:
        return False, "status 0", f"status {status}: {cluster.read_error()}"
    files = select_history(cluster.read_files(cluster.find_coordinator()))
    return files == expected_files, "the whole history", describe_difference(expected_files, files)


run_scenario(check_history)
