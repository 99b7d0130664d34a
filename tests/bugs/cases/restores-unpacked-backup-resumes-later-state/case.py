"""Bug: A backup that is unpacked over its case resumes the later state with the backup's files.

Trigger: the case contains its `--checkpoint-directory`. tar saves the stopped case, the run continues and is stopped
again, and the backup is unpacked over the case. The control removes the case first.
"""

import shutil

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=30 name=10 latest=10 read=25"
OPTIONS = "--checkpoint-directory checkpoints"


def check_backup(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    expected_line = model.run_reference(ARGUMENTS)[0][-1]
    case = scenario.create_directory("case")
    model.interrupt_run(case, OPTIONS, ARGUMENTS, 12)
    run_checked("tar", "-cf", "backup.tar", "case")
    model.interrupt_run(case, f"{OPTIONS} --resume", ARGUMENTS, 22)
    if scenario.is_control:
        shutil.rmtree(case)
    run_checked("tar", "-xf", "backup.tar")
    resumed = model.start_run(case, f"{OPTIONS} --resume", ARGUMENTS).wait_for_exit()
    is_correct = resumed.status == 0 and resumed.output.splitlines()[-1] == expected_line
    is_refused = not scenario.is_control and resumed.status == 1 and "A backup seems to be unpacked" in resumed.error
    return is_correct or is_refused, f"{expected_line}, or a refusal", resumed.describe_result()


run_scenario(check_backup)
