"""Bug: `reprise collect` exits with 0 and leaves a history without the records of the first command.

Trigger: no fault. On separate disks under ssh, a run succeeds with the default output location, and is extended with
`--output-location local`. `reprise collect` then runs on the launcher's host. The control has `local` in both commands.
A stop is right if its advice leads to the whole history.
"""

import shutil

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_history(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("case")
    program = scenario.build_program("selectable_model.cpp")
    _, expected_files = scenario.run_reference([program, 130, "h"])
    site = Site(scenario, 3)
    local = ["--output-location", "local"]
    for options, step_count in ((local if scenario.is_control else [], 70), ([*local, "--resume"], 130)):
        arguments = ["--quiet", "--workers", 1, *options, "--", program, step_count, "h"]
        run = site.start_launcher("login", site.names, *arguments)
        require(run.wait_for_exit(60).status == 0, f"the run failed: {run.describe_result()}")
    collect = site.start_launcher("login", site.names, command="collect").wait_for_exit(60)
    if collect.status == 1 and "Copy the history from the machine that had rank 0" in collect.error:
        shutil.copytree(site.disks["wave1"] / "history.zarr", directory / "history.zarr")
        collect = site.start_launcher("login", site.names, command="collect").wait_for_exit(60)
    files = {name: content for name, content in read_tree(directory).items() if not name.startswith("run/")}
    actual = f"{collect.describe_result()}, {describe_difference(expected_files, files)}"
    return collect.status == 0 and files == expected_files, "the files of a sequential run", actual


run_scenario(check_history)
