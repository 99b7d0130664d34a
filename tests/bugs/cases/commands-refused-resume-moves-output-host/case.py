"""Bug: A refused resume moves rank 0 for good, so the next extension splits the history over two hosts (P2, P3, H1).

Trigger: separate disks, and no fault. A run finishes on three hosts. A resume without the first host is refused for its
step count. The extension on all three exits with 0, but no host has all records. The control omits the refused command.
cluster.md promises that an extension keeps the host of the outputs.
Cause: the refused epoch saves its ranks, and assign_roles() keeps the rank 0 of the last epoch, not of the one that has
delivered the outputs.
"""

from harness.processes import Process, require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_extension(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [PYTHON, scenario.copy_source("history_model.py")]
    _, expected_files = scenario.run_reference([*command, 10])
    site = Site(scenario, 3)

    def run_model(host_names: list[str], step_count: int, *options: str) -> Process:
        arguments = ["--quiet", "--workers", 1, *options, "--", *command, step_count]
        return site.start_launcher("login", host_names, *arguments).wait_for_exit(60)

    run = run_model(site.names, 5)
    require(run.status == 0, f"the first run failed: {run.describe_result()}")
    if not scenario.is_control:
        run = run_model(site.names[1:], 1, "--resume")
        require(run.status == 1, f"the resume with 1 step was not refused: {run.describe_result()}")
    run = run_model(site.names, 10, "--resume")
    trees = [
        {name: content for name, content in read_tree(disk).items() if not name.startswith("run/")}
        for disk in site.disks.values()
    ]
    actual = f"status {run.status}, {[describe_difference(expected_files, files) for files in trees]}"
    return run.status == 0 and expected_files in trees, "the whole history on one host", actual


run_scenario(check_extension)
