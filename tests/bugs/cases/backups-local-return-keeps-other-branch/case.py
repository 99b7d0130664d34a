"""Bug: Under `local`, a return to a checkpoint that was saved under another location keeps the outputs of the other
branch (status 0).

Trigger: the first branch has the default output location. The second branch and the return have `local`.
In the control, the first branch has `local` too.
"""

from harness.branching import Model, select_files
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

FIRST_BRANCH = "steps=20 name=5 file=1"
SECOND_BRANCH = "steps=13 name=5 file=1 fork=10 forcing=5"
LOCAL = "--output-location local"


def check_return(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    model.complete_run(case, LOCAL if scenario.is_control else "", FIRST_BRANCH)
    model.complete_run(case, f"{LOCAL} --resume-from step-10", SECOND_BRANCH)
    model.complete_run(case, f"{LOCAL} --resume-from step-15", FIRST_BRANCH)
    require(scenario.run_reprise("collect", "--run-directory", "run", cwd=case).status == 0, "collect failed")
    _, expected_files = model.run_reference(FIRST_BRANCH)
    files = select_files(read_tree(case))
    return files == expected_files, "equal files", describe_difference(expected_files, files)


run_scenario(check_return)
