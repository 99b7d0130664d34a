"""Bug: In a copy of a case whose symbolic links have new times, checkpoints lose their outputs.

Trigger: an interrupted case is archived and unpacked by a tool that keeps the times of files but not those of symbolic
links, such as Python's tarfile or unzip. It is resumed to its end, and then again from the earlier checkpoint. The
control uses GNU tar. With REPRISE_OLD_PREFIX naming an installation of 0.4.0, that starts the run, with no copy.
"""

import os
import tarfile
from pathlib import Path

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

COMMON = "name=10 last_name=10 latest=10"


def start_with_old_version(scenario: Scenario, case: Path, old_prefix: Path) -> None:
    prefix, scenario.prefix = scenario.prefix, old_prefix
    os.environ["PKG_CONFIG_PATH"] = str(old_prefix / "lib/pkgconfig")
    Model(scenario).interrupt_run(case, "", f"{COMMON} steps=20", 12)
    scenario.prefix = prefix
    os.environ["PKG_CONFIG_PATH"] = str(prefix / "lib/pkgconfig")


def check_copy(scenario: Scenario) -> Verdict:
    case = scenario.create_directory("case")
    if old_prefix := os.environ.get("REPRISE_OLD_PREFIX"):
        start_with_old_version(scenario, case, Path(old_prefix))
        model = Model(scenario)
    else:
        model = Model(scenario)
        model.interrupt_run(case, "", f"{COMMON} steps=20", 12)
        run_checked("tar", "--sort=name", "-cf", "case.tar", "case")
        case = scenario.create_directory("copy") / "case"
        if scenario.is_control:
            run_checked("tar", "-xf", "case.tar", "-C", "copy")
        else:
            with tarfile.open("case.tar") as archive:
                archive.extractall("copy")
    model.complete_run(case, "--resume --accept-changed-program", f"{COMMON} steps=20")
    branch = f"{COMMON} steps=17 read=15"
    expected_lines, _ = model.run_reference(branch)
    resumed = model.start_run(case, "--resume-from step-10 --accept-changed-program", branch).wait_for_exit()
    lines = resumed.output.splitlines()
    return (resumed.status, lines) == (0, expected_lines), expected_lines, f"status {resumed.status}, {lines}"


run_scenario(check_copy)
