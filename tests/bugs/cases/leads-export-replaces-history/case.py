"""Bug: `reprise export` to the path of a history replaces all its records, with status 0 and without a message.

Trigger: a mistyped path. The control exports twice to another path, which replaces the first export.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_export(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("case")
    run = scenario.complete_run("--nodes 1", [scenario.build_program("selectable_model.cpp"), 60, "h"], directory)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    expected_files = read_tree(directory / "history.zarr")
    (directory / "link.zarr").symlink_to("history.zarr")
    for path in ["state.zarr"] * 2 if scenario.is_control else ["history.zarr", "history.zarr/", "link.zarr"]:
        export = scenario.run_reprise("export", "--run-directory", "run", path)
        files = read_tree(directory / "history.zarr")
        is_expected = export.status == 0 if scenario.is_control else export.status == 1 and "history" in export.error
        if not is_expected or files != expected_files:
            difference = describe_difference(expected_files, files)
            return False, "an intact history", f"{export.describe_result()}, {difference}"
    return True, "an intact history", "that"


run_scenario(check_export)
