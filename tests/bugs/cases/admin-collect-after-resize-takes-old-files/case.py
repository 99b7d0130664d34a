"""Bug: After a resize, `reprise collect` with the run's host file exits with 0 and gets only the first outputs (P10,
O4).

Trigger: `--output-location local` on separate disks under ssh. `reprise resize --hostfile` adds two hosts to the one of
the host file. That one crashes, the run finishes without it, and it is up again for `collect`. The control omits the
crash.
Cause: list_remote_hosts() ignores the added hosts of status.json if there is a host file, and read_inventories()
compares the checkpoint with `last_acknowledged_position` only if a machine was skipped.
"""

import os

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_collection(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 2000, "o"]
    _, expected_files = scenario.run_reference(command)
    fast_marker, added_hosts = scenario.directory / "fast", scenario.directory / "more-hosts"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    added_hosts.write_text("wave2\nwave3\n")
    site = Site(scenario, 3)
    options = ["--quiet", "--workers", 1, "--output-location", "local"]
    launcher = site.start_launcher("login", ["wave1"], *options, "--", *command)
    scenario.wait_for_checkpoint("run")
    arguments = ["--run-directory", "run", "--nodes", 3, "--hostfile", added_hosts]
    resize = scenario.run_reprise("resize", *arguments, timeout_seconds=60)
    require(resize.status == 0, f"reprise resize failed: {resize.describe_result()}")
    scenario.wait_for_checkpoint("run", site.read_status()["last_acknowledged_position"] + 1)
    scenario.wait_for_checkpoint("run", site.read_status()["last_acknowledged_position"] + 1)
    if not scenario.is_control:
        site.crash_host("wave1")
    fast_marker.touch()
    require(launcher.wait_for_exit(90).status == 0, f"the run failed: {launcher.describe_result()}")
    if not scenario.is_control:
        site.start_host("wave1")
    collect = site.start_launcher("login", ["wave1"], command="collect").wait_for_exit(60)
    files = {name: content for name, content in read_tree(directory).items() if name.startswith("out/")}
    is_refused = not scenario.is_control and collect.status == 1
    actual = f"{collect.describe_result()}, {describe_difference(expected_files, files)}"
    return is_refused or (collect.status, files) == (0, expected_files), "all outputs, or an error", actual


run_scenario(check_collection)
