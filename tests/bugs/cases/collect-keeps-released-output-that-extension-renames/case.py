"""Bug: Collected outputs without copies keep their old names on that host after an extension has changed those.

Trigger: no fault. `--output-location local`, and `reprise collect` on the launcher's host before and after an extension
whose `main` rotates and removes outputs that rank 0 has written. The user has edited one, which must stay. The control
omits the first `reprise collect`.
"""

from pathlib import Path

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree, write_tree
from harness.verdict import Verdict


def check_rotation(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("file_operations.cpp"), 0]
    site = Site(scenario, 3)
    options = ["--quiet", "--workers", 1, "--output-location", "local", "--placement", "static"]
    user_files = {"edited": b"the user's text"}
    first_operations = [f"tile-out out/{name} 0" for name in ("1", "2", "removed", "edited", "kept")]
    later_operations = ["mv out/2 out/3", "mv out/1 out/2", "tile-out out/1 0", "rm out/removed", "rm out/edited"]
    for is_extension, operations in enumerate((first_operations, later_operations)):
        command += [*operations, f"checkpoint end-{is_extension}"]
        options += ["--resume", "--accept-changed-program"] if is_extension else []
        run = site.start_launcher("login", site.names, *options, "--", *command).wait_for_exit(60)
        require(run.status == 0, f"the run failed: {run.describe_result()}")
        if is_extension or not scenario.is_control:
            collect = site.start_launcher("login", site.names, command="collect").wait_for_exit(60)
            require(collect.status == 0, f"reprise collect failed: {collect.describe_result()}")
        if not is_extension:
            write_tree(Path("out"), user_files)
    scenario.run_sequential(command)
    expected_files, files = {**read_tree(scenario.directory / "reference/out"), **user_files}, read_tree("out")
    return files == expected_files, "equal files", describe_difference(expected_files, files)


run_scenario(check_rotation)
