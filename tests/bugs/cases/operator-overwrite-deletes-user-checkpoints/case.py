"""Bug: --overwrite deletes a directory `checkpoints` of the user, which the run never created.

Trigger: a run without `--checkpoint-directory`; the user exports a state to `DIR/checkpoints/spin-up.zarr`; then
`--overwrite`. No fault. docs/running.md does not list `checkpoints/` at the top of the run directory.
"""

from pathlib import Path

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    options = ["run", "--nodes", 2, "--run-directory", "run"]
    first = scenario.run_reprise(*options, "--", model, "steps=100")
    require(first.status == 0, f"the first run failed: {first.describe_result()}")
    directory = Path("run/exports" if scenario.is_control else "run/checkpoints")
    require(not directory.exists(), f"the run has created {directory}")
    export = scenario.run_reprise("export", "--run-directory", "run", directory / "spin-up.zarr")
    require(export.status == 0, f"the export failed: {export.describe_result()}")
    (directory / "notes.txt").write_text("written by the user\n")
    expected = read_tree(directory)
    second = scenario.run_reprise(*options, "--overwrite", "--", model, "steps=10", "seed=2")
    files = read_tree(directory)
    return (
        files == expected,
        f"the user's {len(expected)} files in {directory}",
        f"status {second.status} and {len(files)} files",
    )


run_scenario(run_steps)
