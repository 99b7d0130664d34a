"""Bug: The backup of a running case without its output directory resumes, and lacks the first outputs.

Trigger: the backup has listed the case before the run has created `out`, and has copied the run directory after a
checkpoint. The control copies `out` too.
"""

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=30 name=10 file=5"


def check_backup(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case, backup = scenario.create_directory("case"), scenario.create_directory("backup")
    model.interrupt_run(case, "", ARGUMENTS, 22)
    run_checked("cp", "-a", case / "run", *([case / "out"] if scenario.is_control else []), backup)
    status = model.start_run(backup, "--resume", ARGUMENTS).wait_for_exit(60).status
    has_output = (backup / "out/step-5.txt").exists()
    is_right = (status == 0 and has_output) or (status == 1 and not scenario.is_control)
    return is_right, "out/step-5.txt, or a refusal", f"status {status}, and the output exists: {has_output}"


run_scenario(check_backup)
