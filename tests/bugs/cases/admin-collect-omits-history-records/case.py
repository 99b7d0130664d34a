"""Bug: `reprise collect` exits with 0 and leaves a history without its first records (H3, O4, P10).

Trigger: no fault. `--output-location local` on separate disks under ssh. The run starts on one host, is stopped, and
is resumed on three. `reprise collect` then runs on the launcher's host. The control starts on two hosts.
Cause: HistoryPublisher::publish_records() releases the copies of a record if its file system counts as shared, as any
does on one machine, also under `local`. Collector::restore_history_record() begins a store with whichever record
still has copies, although its stamp names a previous one.
"""

import os
import signal

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_history(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 1000, "oh"]
    _, expected_files = scenario.run_reference(command)
    fast_marker = scenario.directory / "fast"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    site = Site(scenario, 3)
    options = ["--quiet", "--workers", 1, "--output-location", "local"]
    launcher = site.start_launcher("login", site.names[: 2 if scenario.is_control else 1], *options, "--", *command)
    scenario.wait_for_checkpoint("run", 600)
    launcher.send_signal(signal.SIGTERM)
    require(launcher.wait_for_exit(40).status == 143, f"the stop failed: {launcher.describe_result()}")
    fast_marker.touch()
    resumed = site.start_launcher("login", site.names, *options, "--resume", "--", *command).wait_for_exit(60)
    require(resumed.status == 0, f"the resume failed: {resumed.describe_result()}")
    collect = site.start_launcher("login", site.names, command="collect").wait_for_exit(60)
    require(collect.status == 0, f"reprise collect failed: {collect.describe_result()}")
    files = {name: content for name, content in read_tree(directory).items() if not name.startswith("run/")}
    return files == expected_files, "the files of a sequential run", describe_difference(expected_files, files)


run_scenario(check_history)
