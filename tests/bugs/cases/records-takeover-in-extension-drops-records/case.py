"""Bug: After a takeover in an extension, the history lacks all records of the first invocation. The status is 0,
without a warning.

Promises: H1, H3, K2.
Trigger: On separate disks, a run succeeds and is extended with `--resume`. Rank 0's machine is lost in the extension.
The control loses it at the same step of a single invocation.
Cause: The success has released the records' copies. `verify_stores` takes the new rank 0's missing store for one that
the user has moved, and begins a new one with the extension's records. A stop that names the history would give no wrong
answer.
"""

import os

from harness.processes import require, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_takeover(scenario: Scenario) -> Verdict:
    gate_path = scenario.create_directory("gate") / "open"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path.parent)
    model = [PYTHON, scenario.copy_source("model.py")]
    gate_path.touch()
    _, expected_files = scenario.run_reference([*model, 10, gate_path.parent])
    gate_path.unlink()

    cluster = Cluster(scenario, 4)
    options = ["--checkpoint-interval", "60"]
    if not scenario.is_control:
        status = cluster.run_to_end(options, [*model, 4, gate_path.parent])
        require(status == 0, f"the first invocation gave {format_outcome(cluster, status, '')}")
        options.append("--resume")
    cluster.start_nodes(options, [*model, 10, gate_path.parent])
    wait_until(lambda: cluster.get_checkpoint_position() >= 32, "the checkpoint of step 8")
    cluster.kill_node(cluster.find_coordinator())
    gate_path.touch()
    status = cluster.wait_for_exit()
    files = cluster.read_files(cluster.find_coordinator())
    is_named = status == 1 and any("history.zarr" in agent.error for agent in cluster.agents.values())
    actual = format_outcome(cluster, status, describe_difference(expected_files, files))
    return (
        (status == 0 and files == expected_files) or is_named,
        "equal files, or a stop that names the history",
        actual,
    )


run_scenario(check_takeover)
