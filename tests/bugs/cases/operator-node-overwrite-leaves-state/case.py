"""Bug: `reprise node --overwrite` on fewer nodes leaves the earlier run in place, and that hides the new run's
checkpoints.

Trigger: a run of 4 `reprise node` (as under mpirun) in a shared run directory; then another with `--overwrite` on 3
nodes. No fault.
"""

import json
from pathlib import Path

from harness.processes import require, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def read_array(store_path):
    return (Path(store_path) / "state/0").read_bytes()


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=200", "seed=2", "store=200"]
    scenario.run_sequential(program)
    expected = read_array(scenario.directory / "reference/out/state.zarr")
    first_node_count = 3 if scenario.is_control else 4
    nodes = scenario.start_nodes(first_node_count, "--run-directory", "run", "--", model, "steps=600", "seed=1")
    require(wait_for_all(nodes) == [0] * first_node_count, f"the first run failed: {nodes[0].describe_result()}")
    nodes = scenario.start_nodes(3, "--run-directory", "run", "--overwrite", "--", *program)
    require(wait_for_all(nodes) == [0] * 3, f"the second run failed: {nodes[0].describe_result()}")
    status = json.loads(scenario.run_reprise("status", "--json", "--run-directory", "run").output)
    export = scenario.run_reprise("export", "--run-directory", "run", "export.zarr")
    is_equal = export.status == 0 and read_array("export.zarr") == expected
    resumed = scenario.run_reprise(
        "run", "--nodes", 3, "--run-directory", "run", "--resume", "--", *program, timeout_seconds=15
    )
    position = status["last_acknowledged_position"]
    return (
        position < 7000 and is_equal and resumed.status == 0,
        "a position below 7000, the second run's export, and a resume with status 0",
        (
            f"position {position}, export with status {export.status} (equal: {is_equal}), resume with status"
            f" {resumed.status}"
        ),
    )


run_scenario(run_steps)
