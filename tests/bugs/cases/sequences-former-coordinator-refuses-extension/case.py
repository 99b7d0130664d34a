"""Bug: A former rank 0 refuses `--resume`, and calls its own directory a copy that lacks an output.

Trigger: On separate disks, the program renames its files and stores. Rank 0's machine is lost, and returns as a spare.
The end of the run moves its outdated files to `replaced-files/`. The run is then extended. The control loses no
machine.
"""

import os

from harness.processes import require, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_extension(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    model = scenario.build_program("output_rename_model.cpp")
    cluster = Cluster(scenario, 4)
    options = ["--checkpoint-interval", "1000"]
    (faults / "gate").touch()
    cluster.start_nodes(options, [model, 21, faults, "store"])
    wait_until((faults / "reached").exists, "the gate")
    if not scenario.is_control:
        cluster.kill_node(0)
        wait_until(lambda: cluster.find_coordinator() != 0, "the takeover")
        cluster.start_node(0, options, [model, 21, faults, "store"])
        wait_until(lambda: "has joined" in cluster.read_log(cluster.find_coordinator()), "the return")
    (faults / "gate").unlink()
    require(cluster.wait_for_exit() == 0, cluster.read_error())
    cluster.start_nodes([*options, "--resume"], [model, 25, faults, "store"])
    status = cluster.agents[0].wait_for_exit(60).status or cluster.wait_for_exit()
    files = {name: data for name, data in cluster.read_files(cluster.find_coordinator()).items() if "/" not in name}
    expected_files = {"latest": b"24\n", "previous": b"23\n"}
    return (
        select_outcome(status == 0 and files == expected_files, status == 1),
        f"status 0 and {expected_files}",
        format_outcome(cluster, status, files),
    )


run_scenario(check_extension)
