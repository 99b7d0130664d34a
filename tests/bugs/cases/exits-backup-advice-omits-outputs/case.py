"""Bug: The `--resume-from` that the refusal of a live backup recommends ends with status 0 and without outputs.

Trigger: the backup has out/ from step 12 and the run directory from step 42. `--resume` is refused, and recommends an
earlier checkpoint. The one of step 20 also includes the missing outputs of steps 15 and 20, but is accepted. The
control has out/ from step 22.
"""

import shutil

from harness.branching import Model, select_files
from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict

ARGUMENTS = "steps=50 name=10 file=5"


def check_backup(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    _, expected_files = model.run_reference(ARGUMENTS)
    case = scenario.create_directory("case")
    model.interrupt_run(case, "", ARGUMENTS, 22 if scenario.is_control else 12)
    run_checked("cp", "-a", case / "out", "out-backup")
    model.interrupt_run(case, "--resume", ARGUMENTS, 42)
    shutil.rmtree(case / "out")
    shutil.move("out-backup", case / "out")
    refused = model.start_run(case, "--resume", ARGUMENTS).wait_for_exit()
    require(refused.status == 1 and "--resume-from" in refused.error, f"no refusal: {refused.describe_result()}")
    resumed = model.start_run(case, "--resume-from step-20", ARGUMENTS).wait_for_exit(60)
    files = select_files(read_tree(case))
    is_refused = not scenario.is_control and resumed.status == 1 and "out/step-" in resumed.error
    is_exact = resumed.status == 0 and files == expected_files
    missing_paths = sorted(set(expected_files) - set(files))
    return is_exact or is_refused, "all outputs, or an error", f"status {resumed.status}, without {missing_paths}"


run_scenario(check_backup)
