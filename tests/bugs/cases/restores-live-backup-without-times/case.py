"""Bug: A backup of a running case that is restored without its times resumes without some outputs (status 0).

Trigger: The backup copies out/ after step 12, and the run directory after step 22. `cp -r` restores out/.

Control: `cp -a` restores it, so the resume is refused.
"""

import shutil

from harness.branching import Model, select_files
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict

ARGUMENTS = "steps=30 name=10 file=5"


def check_backup(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    _, expected_files = model.run_reference(ARGUMENTS)
    case = scenario.create_directory("case")
    model.interrupt_run(case, "", ARGUMENTS, 12)
    run_checked("cp", "-a", case / "out", "backup")
    model.interrupt_run(case, "--resume", ARGUMENTS, 22)
    shutil.rmtree(case / "out")
    run_checked("cp", "-a" if scenario.is_control else "-r", "backup", case / "out")
    resumed = model.start_run(case, "--resume", ARGUMENTS).wait_for_exit(90)
    files = select_files(read_tree(case))
    is_refused = resumed.status == 1 and "out/step-" in resumed.error
    is_exact = resumed.status == 0 and files == expected_files
    return is_exact or is_refused, f"{sorted(expected_files)}, or an error", f"status {resumed.status}, {sorted(files)}"


run_scenario(check_backup)
