"""Bug: The backup of a running case that has no output yet resumes with status 0, and lacks the first outputs (P15, O2;
K10).

Trigger: the backup reads the working directory before the first output, and the run directory after a later checkpoint.
In the control, it reads both after the stop.
Cause: files::find_omitted_output() takes a directory without any output for one whose outputs the user has archived.
"""

import os
import shutil
import signal

from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_backup(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("selectable_model.cpp"), 1000, "o"]
    _, expected_files = scenario.run_reference(command)
    fast_marker = scenario.directory / "fast"
    os.environ["REPRISE_DIRECT_PATHS"] = str(fast_marker)
    case, backup = scenario.create_directory("case"), scenario.directory / "backup"
    (case / "out").mkdir()
    run_checked("cp", "-a", case, backup)
    launcher = scenario.start_run("--nodes 2 --workers 1", command, case)
    scenario.wait_for_checkpoint(case / "run", 600)
    launcher.send_signal(signal.SIGTERM)
    require(launcher.wait_for_exit().status == 143, f"the stop failed: {launcher.describe_result()}")
    run_checked("cp", "-a", case / "run", *([case / "out"] if scenario.is_control else []), backup)
    shutil.rmtree(case)
    backup.rename(case)
    fast_marker.touch()
    resumed = scenario.complete_run("--nodes 2 --workers 1 --resume", command, case, 60)
    files = {name: content for name, content in read_tree(case).items() if name.startswith("out/")}
    is_refused = not scenario.is_control and resumed.status == 1
    actual = f"status {resumed.status}, {describe_difference(expected_files, files)}"
    return is_refused or (resumed.status, files) == (0, expected_files), "all outputs, or a refusal", actual


run_scenario(check_backup)
