"""Bug: A branch in a colleague's `cp -a` of a case keeps later versions of the outputs, with status 0.

Trigger: `cp` cannot read the private journal in `file-versions/`. In the control, the owner copies the case.
An extension that accepts the present files must succeed.
"""

from group_case import GroupCase
from harness.branching import select_files
from harness.processes import require
from harness.scenario import FIRST_USER_ID, SECOND_USER_ID, Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

PERIODS = "store=10 latest=10 name=10"
OPTIONS = {15: "--resume-from step-10", 16: "--resume", 45: "--resume --accept-changed-program"}  # By step count.


def check_copies(scenario: Scenario) -> Verdict:
    case = GroupCase(scenario, f"steps=30 {PERIODS}")
    user_id = FIRST_USER_ID if scenario.is_control else SECOND_USER_ID
    for step_count, options in OPTIONS.items():
        directory = case.directory.with_name(f"copy-{step_count}")
        case.run_command(user_id, case.directory, "cp", "-a", ".", directory)
        require((directory / "run/status.json").exists(), "the copy has no run directory")
        arguments = f"steps={step_count} {PERIODS}"
        _, expected_files = scenario.run_reference([case.program, *arguments.split()])
        run = case.run_model(user_id, directory, options, arguments)
        files = select_files(read_tree(directory))
        is_refused = "accept" not in options and run.status == 1 and "file-versions" in run.error
        if not is_refused and (run.status != 0 or files != expected_files):
            actual = f"{run.describe_result()}, {describe_difference(expected_files, files)}"
            return False, f"the files of a sequential run after {options}", actual
    return True, "exact files, or a refused branch", "that"


run_scenario(check_copies)
