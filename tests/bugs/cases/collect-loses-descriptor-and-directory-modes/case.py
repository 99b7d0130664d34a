"""Bug: `reprise collect` loses the modes that `main` has set with fchmod, and those of directories and stores.

Trigger: no fault. `--output-location local`, and `reprise collect` on the launcher's host. The control sets no mode.
"""

from pathlib import Path

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def read_modes(directory: Path) -> dict[str, str]:
    return {name: f"{(directory / name).stat().st_mode:o}" for name in ("out", "out/sub", "out/sub/a", "out/s.zarr")}


def check_modes(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("file_operations.cpp"), 0, "tile-out out/sub/a 3", "store out/s.zarr"]
    if not scenario.is_control:
        command += ["fchmod out/sub/a 600", "chmod out/sub 700", "chmod out/s.zarr 750"]
    command.append("checkpoint last")
    site = Site(scenario, 1)
    run = site.start_launcher("login", site.names, "--quiet", "--output-location", "local", "--", *command)
    require(run.wait_for_exit(60).status == 0, f"the run failed: {run.describe_result()}")
    collect = site.start_launcher("login", site.names, command="collect").wait_for_exit(60)
    require(collect.status == 0, f"reprise collect failed: {collect.describe_result()}")
    scenario.run_sequential(command)
    expected_modes, modes = read_modes(scenario.directory / "reference"), read_modes(Path())
    return modes == expected_modes, expected_modes, modes


run_scenario(check_modes)
