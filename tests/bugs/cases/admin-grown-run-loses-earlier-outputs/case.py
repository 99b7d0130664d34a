"""Bug: A run that has grown from one machine ends with status 0 and without the outputs of that machine (M3, O2, O3).

Trigger: no fault. On separate disks under ssh, `reprise run --nodes 1`, `reprise resize --nodes 3` and
`reprise drain 0`. The drained host is then switched off. The control starts with `--nodes 2`.
Cause: on one machine, SharingDetector::ask_witnesses() has nobody to ask and reports a shared file system, so the
outputs get no copies. Nothing creates those when further machines join.
"""

import os

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_outputs(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 3000, "o"]
    _, expected_files = scenario.run_reference(command)
    fast_marker = scenario.directory / "fast"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    site = Site(scenario, 3)
    options = ["--quiet", "--workers", 1, "--nodes", 2 if scenario.is_control else 1]
    launcher = site.start_launcher("login", site.names, *options, "--", *command)
    scenario.wait_for_checkpoint("run", 600)
    resize = scenario.run_reprise("resize", "--run-directory", "run", "--nodes", 3, timeout_seconds=60)
    require(resize.status == 0, f"reprise resize failed: {resize.describe_result()}")
    drain = scenario.run_reprise("drain", "--run-directory", "run", 0, timeout_seconds=60)
    require(drain.status is not None, "reprise drain did not return")
    if drain.status == 0:  # A refusal would leave the host in the run.
        site.crash_host("wave1")
    fast_marker.touch()
    launcher.wait_for_exit(90)
    require(launcher.status == 0, f"the run failed: {launcher.describe_result()}")
    host = next(node["host"] for node in site.read_status()["nodes"] if node["rank"] == 0)
    files = {name: content for name, content in read_tree(site.disks[host]).items() if name.startswith("out/")}
    return files == expected_files, f"all outputs on {host}", f"status 0, {describe_difference(expected_files, files)}"


run_scenario(check_outputs)
