"""Bug: If spares hold the copies, those of a named checkpoint's outputs are not rebuilt when a spare loses its disk.
The status still calls the loss of a machine survivable, but it takes the last copy, and --resume-from cannot restore
the file.

Promises: P6, K4, M13, P4.

Trigger: One active node and two spares. An output that the named checkpoint has is replaced later. The three disks are
replaced one at a time, with at least 8 checkpoints between them.

Cause: Only CheckpointWriter::repair_output_packs() covers list_retained_output_packs(), at the start of an epoch. The
loss of a spare starts none.

Control: The disks of the spares are not replaced.
"""

import os
import shutil

from harness.processes import require, stop_all, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--spares", 2, "--checkpoint-interval", 0.4]


def wait_for_checkpoints(cluster: Cluster, index: int, count: int) -> None:
    for _ in range(count):
        position = cluster.get_checkpoint_position(index)
        wait_until(lambda: cluster.get_checkpoint_position(index) > position, f"a checkpoint after task {position}")


def check_branch(scenario: Scenario) -> Verdict:
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "gate")
    program = scenario.build_program("named_model.cpp")
    cluster = Cluster(scenario, 3)
    cluster.start_nodes(OPTIONS, [program, 3000])
    wait_for_checkpoints(cluster, 0, 6)
    for index in [0] if scenario.is_control else [1, 2, 0]:
        witness = (index + 1) % 3
        wait_until(lambda: cluster.query_status(witness).get("survivable_losses"), "a claim of survivable losses")
        require(cluster.query_status(witness)["survivable_losses"]["machine_count"] == 1, "no loss is survivable")
        cluster.kill_node(index)
        shutil.rmtree(cluster.get_disk(index))
        cluster.get_working_directory(index).mkdir(parents=True)
        cluster.start_node(index, OPTIONS, [program, 3000])
        wait_for_checkpoints(cluster, index, 9)
    require(set(stop_all(list(cluster.agents.values()))) == {143}, "the run did not stop")

    status = cluster.run_to_end([*OPTIONS, "--resume-from", "spin-up"], [program, 20], 20)
    content = cluster.read_files(cluster.find_coordinator()).get("restart.txt")
    return (
        (status, content) == (0, b"11\n"),
        "status 0 and restart.txt with 11",
        f"status {status} and restart.txt with {content!r}: "
        f"{[agent.error[-250:] for agent in cluster.agents.values()]}",
    )


run_scenario(check_branch)
