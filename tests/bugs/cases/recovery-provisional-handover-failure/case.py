"""A node fails after a handover, before the provisional checkpoint is committed, so the run goes back behind the
checkpoint that its programs have resumed from.

Promise: The printed lines, the outputs, the history and the files of `main` equal those of a sequential run.
Trigger: 5 machines with separate disks, on one of which an fsync takes 0.3 s. One agent is killed and returns. etcd is
paused at the handover, and another agent is killed two outputs later. The control omits that kill.
"""

import os
import signal
import struct
from pathlib import Path

from harness.comparison import run_reference_program
from harness.processes import find_processes, poll_until, send_signal, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

NODE_COUNT = 5
SYNC_TABLE = Path("/dev/shm/sync-microseconds")


def check_files(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("renaming_model.cpp"), 1200]
    library = scenario.build_program("slow_disk.c", "-shared", "-fPIC", is_linked_with_reprise=False)
    fast_mode_path = scenario.directory / "fast"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_mode_path)
    fast_mode_path.touch()
    expected = run_reference_program(scenario, command)
    fast_mode_path.unlink()

    SYNC_TABLE.write_bytes(struct.pack("5I", 0, 0, 0, 0, 300_000))
    os.environ["LD_PRELOAD"] = str(library)
    cluster = Cluster(scenario, NODE_COUNT)
    options = ["--checkpoint-interval", "1", "--failure-timeout", "20"]

    def start_node(index: int) -> None:
        os.environ["MACHINE_INDEX"] = str(index)
        cluster.start_node(index, options, command)

    for index in range(NODE_COUNT):
        start_node(index)
    wait_until(lambda: cluster.get_checkpoint_position() > 0, "a checkpoint", 90)
    cluster.kill_node(2)
    wait_until(lambda: cluster.query_status(0)["epoch"] > 1, "the recovery", 60)
    start_node(2)
    wait_until(lambda: "at the provisional checkpoint" in cluster.read_log(0), "a provisional checkpoint", 120)
    etcd_pids = find_processes("etcd")
    send_signal(etcd_pids, signal.SIGSTOP)
    SYNC_TABLE.write_bytes(bytes(4 * NODE_COUNT))
    output_directory = cluster.get_working_directory(0) / "out"
    store_count = len(list(output_directory.glob("*.zarr")))
    poll_until(lambda: len(list(output_directory.glob("*.zarr"))) >= store_count + 2, 4)
    if not scenario.is_control:
        cluster.kill_node(1)
    send_signal(etcd_pids, signal.SIGCONT)
    fast_mode_path.touch()
    status = cluster.wait_for_exit(120)
    print(cluster.read_log(0))
    files = read_tree(cluster.get_working_directory(0), True)
    has_equal_lines = cluster.read_lines() == expected.output.splitlines()
    difference = describe_difference(expected.files, files)
    return (
        status == 0 and has_equal_lines and files == expected.files,
        "status 0, and the lines and files of the sequential run",
        format_outcome(cluster, status, f"{'equal' if has_equal_lines else 'other'} lines, and {difference}"),
    )


run_scenario(check_files)
