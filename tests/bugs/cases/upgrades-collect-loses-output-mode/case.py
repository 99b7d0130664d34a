"""Bug: `reprise collect` gives the default mode to an output whose mode the program has changed (status 0).

Trigger: no fault. `--output-location local` under ssh, and `reprise collect` on a host without rank 0. `main` calls
chmod() on outputs, before and after a rename, and on a member of a store. The run is extended once, so that a
fast-forward repeats these calls. The control omits them.
"""

from pathlib import Path

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import read_tree
from harness.verdict import Verdict

FIRST_OPERATIONS = [
    *["tile-out out/private 3", "chmod out/private 600"],
    *["tile-out out/first 2", "chmod out/first 640", "mv out/first out/moved"],
    *["tile-out out/second 1", "mv out/second out/renamed", "chmod out/renamed 700"],
    *["store out/state.zarr", "chmod out/state.zarr/.zattrs 400", "tile-out out/default 3", "checkpoint first"],
]
LATER_OPERATIONS = [
    *["tile-out out/replaced 3", "chmod out/replaced 660", "tile-out out/replaced 2"],
    *["tile-out out/last 3", "chmod out/last 604"],
]


def read_modes(directory: Path) -> dict[str, str]:
    return {name: f"{(directory / name).stat().st_mode & 0o777:o}" for name in read_tree(directory)}


def check_modes(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("file_operations.cpp"), 0]
    site = Site(scenario, 3)
    options = ["--quiet", "--workers", 1, "--output-location", "local", "--placement", "static"]
    resume_options = ["--resume", "--accept-changed-program"]
    for operations, extra_options in ((FIRST_OPERATIONS, []), (LATER_OPERATIONS, resume_options)):
        command += [text for text in operations if not (scenario.is_control and text.startswith("chmod"))]
        run = site.start_launcher("login", site.names, *options, *extra_options, "--", *command).wait_for_exit(60)
        require(run.status == 0, f"the run failed: {run.describe_result()}")
    scenario.run_sequential(command)
    expected_modes = read_modes(scenario.directory / "reference/out")
    modes = []
    for host, directory in (("login", Path.cwd()), ("wave3", site.disks["wave3"])):  # wave3 has written some outputs.
        collect = site.start_launcher(host, site.names, command="collect").wait_for_exit(60)
        require(collect.status == 0, f"reprise collect failed: {collect.describe_result()}")
        modes.append(read_modes(directory / "out"))
    return modes == [expected_modes] * 2, expected_modes, modes


run_scenario(check_modes)
