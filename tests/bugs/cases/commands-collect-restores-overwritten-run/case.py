"""Bug: `collect` exits with 0 and restores the outputs of the run that `--overwrite` has replaced (P7, P8, P10).

Trigger: `--output-location local` on separate disks, and no fault. A run on the last three hosts of a host file is
replaced by `--overwrite --nodes 1`, which uses the first. `collect` gets that host file. The control's first run
includes the first host.
Cause: delete_earlier_run() takes the overwritten run's id only from node directories, although the launcher's directory
has it too. select_run() then prefers the run that is on several disks.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_collection(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("case")
    command = [scenario.build_program("branching_model.cpp"), "steps=20", "file=2"]
    _, expected_files = scenario.run_reference([*command, "forcing=2"])
    site = Site(scenario, 4)

    def run_model(host_names: list[str], forcing: int, *options: object) -> None:
        arguments = ["--quiet", "--workers", 1, "--output-location", "local", *options, "--", *command]
        run = site.start_launcher("login", host_names, *arguments, f"forcing={forcing}").wait_for_exit(60)
        require(run.status == 0, f"the run with the forcing {forcing} failed: {run.describe_result()}")

    run_model(site.names if scenario.is_control else site.names[1:], 1)
    run_model(site.names, 2, "--overwrite", "--nodes", 1)
    collect = site.start_launcher("login", site.names, command="collect").wait_for_exit(60)
    files = {name: content for name, content in read_tree(directory).items() if name.startswith("out/")}
    is_refused = not scenario.is_control and collect.status == 1
    actual = f"{collect.describe_result()}, {describe_difference(expected_files, files)}"
    return is_refused or (collect.status, files) == (0, expected_files), "the second run's outputs, or an error", actual


run_scenario(check_collection)
