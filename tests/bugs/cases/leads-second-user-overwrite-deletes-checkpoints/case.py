"""Bug: A colleague's `--overwrite` in a group-writable case deletes the checkpoints, and then fails with status 1.

Trigger: the run directory has private directories of its owner. In the control, the owner overwrites the run.
"""

from group_case import GroupCase
from harness.scenario import FIRST_USER_ID, SECOND_USER_ID, Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

ARGUMENTS = "steps=20 store=10 name=10"


def check_overwrite(scenario: Scenario) -> Verdict:
    case = GroupCase(scenario, ARGUMENTS)
    expected_files = read_tree(case.directory)
    user_id = FIRST_USER_ID if scenario.is_control else SECOND_USER_ID
    run = case.run_model(user_id, case.directory, "--overwrite", ARGUMENTS)
    files = read_tree(case.directory)
    return (
        run.status == 0 or (run.status == 1 and "another user" in run.error and files == expected_files),
        "a new run, or a refusal that changes nothing",
        f"{run.describe_result()}, {describe_difference(expected_files, files)}",
    )


run_scenario(check_overwrite)
