"""Bug: A second `reprise collect` ignores the mode that an extension has given a collected output (status 0).

Trigger: no fault. `--output-location local` under ssh, and `reprise collect` on the launcher's host before and after an
extension whose `main` renames an earlier output and makes it private. The control omits the first `reprise collect`.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def check_mode(scenario: Scenario) -> Verdict:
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

    run_operations([], "tile-out out/first 0", "checkpoint first")
    if not scenario.is_control:
        collect_outputs()
    run_operations(["--resume", "--accept-changed-program"], "mv out/first out/a", "chmod out/a 600", "checkpoint last")
    collect_outputs()
    mode = (scenario.directory / "case/out/a").stat().st_mode & 0o777
    return mode == 0o600, "the mode 600", f"the mode {mode:o}"


run_scenario(check_mode)
