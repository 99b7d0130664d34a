"""Bug: In an extension, `reprise drain` of rank 0 succeeds and leaves the earlier outputs and records behind (M3, O2,
H1).

The run ends with status 0 and no message. Its history begins with the extension, and the earlier files exist only on
the drained disk, which is said to be no longer needed.
Trigger: no fault. On separate disks under ssh, a finished run is extended with `--resume`, and node 0 is drained. The
control drains node 2.
Cause: the success of the first invocation has released the copies. MembershipChanger::are_copies_rebuilt() counts only
commits, so a drain neither fetches the released files from the leaving rank 0 nor refuses.
"""

import os

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_outputs(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("selectable_model.cpp")
    _, expected_files = scenario.run_reference([model, 1600, "oh"])
    fast_marker = scenario.directory / "fast"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    site = Site(scenario, 3)
    options = ["--quiet", "--workers", 1]
    first = site.start_launcher("login", site.names, *options, "--", model, 200, "oh").wait_for_exit(60)
    require(first.status == 0, f"the first invocation failed: {first.describe_result()}")
    position = site.read_status()["last_acknowledged_position"]
    launcher = site.start_launcher("login", site.names, *options, "--resume", "--", model, 1600, "oh")
    scenario.wait_for_checkpoint("run", position + 300)
    drain = scenario.run_reprise("drain", "--run-directory", "run", 2 if scenario.is_control else 0, timeout_seconds=60)
    require(drain.status is not None, "reprise drain did not return")  # A refusal is correct too.
    fast_marker.touch()
    require(launcher.wait_for_exit(90).status == 0, f"the extension failed: {launcher.describe_result()}")
    host = next(node["host"] for node in site.read_status()["nodes"] if node["rank"] == 0)
    files = {name: content for name, content in read_tree(site.disks[host]).items() if not name.startswith("run/")}
    return files == expected_files, f"all files on {host}", f"status 0, {describe_difference(expected_files, files)}"


run_scenario(check_outputs)
