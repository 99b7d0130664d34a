"""Bug: A host that `reprise resize` adds without the shared working directory splits the outputs and the history (O2,
H1; K12).

The run ends with status 0 and no message, and no host has all files.
Trigger: no fault. wave1 and wave2 share the working directory. wave3, which `resize` adds, has an empty mount point
there. `reprise drain 0` then gives it rank 0. In the control, it has mounted the directory.
Cause: the first outputs have no copies, since the sharing was verified. A joining node is not checked against that.
"""

import os

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_outputs(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 2000, "oh"]
    _, expected_files = scenario.run_reference(command)
    fast_marker = scenario.directory / "fast"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    site = Site(scenario, 3)
    for name in ["wave2", "wave3"] if scenario.is_control else ["wave2"]:
        site.crash_host(name)
        site.disks[name] = site.disks["wave1"]
        site.start_host(name)
    launcher = site.start_launcher("login", site.names, "--quiet", "--workers", 1, "--nodes", 2, "--", *command)
    scenario.wait_for_checkpoint("run", 600)
    for arguments in (["resize", "--nodes", 3], ["drain", 0]):  # A refusal of either is correct too.
        change = scenario.run_reprise(*arguments, "--run-directory", "run", timeout_seconds=60)
        require(change.status is not None, f"reprise {arguments[0]} did not return")
    fast_marker.touch()
    status = launcher.wait_for_exit(90).status
    trees = [read_tree(site.disks[name]) for name in ("wave1", "wave3")]
    trees = [{name: content for name, content in tree.items() if not name.startswith("run/")} for tree in trees]
    is_refused = not scenario.is_control and status == 1
    actual = f"status {status}, {[describe_difference(expected_files, tree) for tree in trees]}"
    return is_refused or (status == 0 and expected_files in trees), "all files in one directory, or status 1", actual


run_scenario(check_outputs)
