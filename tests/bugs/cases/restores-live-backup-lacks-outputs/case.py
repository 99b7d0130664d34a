"""Bug: A backup of a running case resumes without the outputs that were written while it was taken (status 0).

Trigger: the backup copies out/ after step 12, and the run directory after step 22. The control copies both then.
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
    for options, step in (("", 12), ("--resume", 22)):
        model.interrupt_run(case, options, ARGUMENTS, step)
        run_checked("cp", "-a", case / "out", f"out-{step}")
    shutil.rmtree(case / "out")
    shutil.move("out-22" if scenario.is_control else "out-12", case / "out")
    resumed = model.start_run(case, "--resume", ARGUMENTS).wait_for_exit()
    files = select_files(read_tree(case))
    is_refused = not scenario.is_control and resumed.status == 1 and "out/step-" in resumed.error
    is_exact = resumed.status == 0 and files == expected_files
    return is_exact or is_refused, f"{sorted(expected_files)}, or an error", f"status {resumed.status}, {sorted(files)}"


run_scenario(check_backup)
