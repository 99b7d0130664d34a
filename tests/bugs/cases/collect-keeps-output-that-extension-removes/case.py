"""Bug: An output that `reprise collect` has restored stays on that host after an extension removes it (status 0).

Trigger: no fault. `--output-location local` under ssh, and `reprise collect` on the launcher's host before and after an
extension whose `main` removes an earlier output. The control omits the first `reprise collect`.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_removal(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("file_operations.cpp"), 0]
    site = Site(scenario, 3)
    options = ["--quiet", "--workers", 1, "--output-location", "local"]

    def run_operations(extra_options: list[str], *operations: str) -> None:
        command.extend(operations)
        run = site.start_launcher("login", site.names, *options, *extra_options, "--", *command).wait_for_exit(60)
        require(run.status == 0, f"the run failed: {run.describe_result()}")

    def collect_outputs() -> None:
        collect = site.start_launcher("login", site.names, command="collect").wait_for_exit(60)
        require(collect.status == 0, f"reprise collect failed: {collect.describe_result()}")

    run_operations([], "tile-out out/first 3", "size out/first", "checkpoint first")
    if not scenario.is_control:
        collect_outputs()
    run_operations(["--resume", "--accept-changed-program"], "tile-out out/second 3", "rm out/first", "checkpoint last")
    collect_outputs()
    scenario.run_sequential(command)
    expected_files, files = read_tree(scenario.directory / "reference/out"), read_tree("out")
    return files == expected_files, "equal files", describe_difference(expected_files, files)


run_scenario(check_removal)
