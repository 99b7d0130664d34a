"""Bug: A restored run directory reads an output from after its checkpoint (wrong answer, status 0).

Trigger: tar saves the run directory of an interrupted run. The run is resumed and overwrites out/latest.txt. The run
directory is replaced by the backup, and resumed. The control saves and restores the whole case.
"""

import shutil

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=20 name=10 last_name=10 latest=10 read=15"


def check_backup(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    expected_line = model.run_reference(ARGUMENTS)[0][-1]
    case = scenario.create_directory("case")
    model.interrupt_run(case, "", ARGUMENTS, 12)
    saved_path = "case" if scenario.is_control else "case/run"
    run_checked("tar", "-cf", "backup.tar", saved_path)
    model.complete_run(case, "--resume", ARGUMENTS)
    shutil.rmtree(saved_path)
    run_checked("tar", "-xf", "backup.tar")
    resumed = model.start_run(case, "--resume", ARGUMENTS).wait_for_exit()
    is_exact = resumed.status == 0 and resumed.output.splitlines()[-1] == expected_line
    is_refused = resumed.status == 1 and "latest.txt" in resumed.error
    actual = f"status {resumed.status}, {resumed.output.splitlines()}"
    return is_exact or is_refused, f"'{expected_line}', or an error that names the file", actual


run_scenario(check_backup)
