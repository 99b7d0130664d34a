"""Bug: A branch ends with status 0 and a later step's output under the name that it has given an earlier one.

Trigger: On separate disks, a run renames an output before a named checkpoint, and succeeds. Rank 0's machine is lost in
its extension, which leaves a later output at the first path. The branch repeats the rename. Only the lost machine had
that version, so the branch may stop. The control loses no machine.
"""

import os

from harness.processes import require, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_branch(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    model = scenario.build_program("output_rename_model.cpp")
    cluster = Cluster(scenario, 4)
    options = ["--checkpoint-interval", "1000"]
    require(cluster.run_to_end(options, [model, 5, faults]) == 0, cluster.read_error())
    (faults / "gate").touch()
    cluster.start_nodes([*options, "--resume"], [model, 23, faults])
    wait_until((faults / "reached").exists, "the gate")
    if not scenario.is_control:
        cluster.kill_node(0)
    (faults / "gate").unlink()
    require(cluster.wait_for_exit() == 0, cluster.read_error())
    status = cluster.run_to_end([*options, "--resume-from", "spin-up"], [model, 3, faults])
    files = cluster.read_files(cluster.find_coordinator())
    expected_files = {"latest": b"2\n", "previous": b"1\n"}
    is_named = not scenario.is_control and status == 1 and "renames latest to previous" in cluster.read_error()
    return (
        (status == 0 and files == expected_files) or (is_named and files["previous"] == b"21\n"),
        f"status 0 and {expected_files}, or a stop that names the file and leaves it unchanged",
        format_outcome(cluster, status, files),
    )


run_scenario(check_branch)
