"""Bug: After a resume on one node, `collect` exits with 0 and restores no record of the history at all (H3, P10, O4).

Trigger: `--output-location local` on separate disks, and no fault. A run on three hosts is extended with `--nodes 1`.
Even the records of the first run are missing, which had three copies. The control extends it on three nodes.
Cause, by reading: on one machine the store counts as shared, so HistoryPublisher releases the copies of its records.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_collection(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("case")
    command = [PYTHON, scenario.copy_source("history_model.py")]
    _, expected_files = scenario.run_reference([*command, 10])
    site = Site(scenario, 3)
    for step_count, options in [(5, []), (10, ["--resume", "--nodes", 3 if scenario.is_control else 1])]:
        arguments = ["--quiet", "--workers", 1, "--output-location", "local", *options]
        run = site.start_launcher("login", site.names, *arguments, "--", *command, step_count).wait_for_exit(60)
        require(run.status == 0, f"the run of {step_count} steps failed: {run.describe_result()}")
    collect = site.start_launcher("login", site.names, command="collect").wait_for_exit(60)
    files = {name: content for name, content in read_tree(directory).items() if not name.startswith("run/")}
    actual = f"{collect.describe_result()}, {describe_difference(expected_files, files)}"
    return (collect.status, files) == (0, expected_files), "the whole history", actual


run_scenario(check_collection)
