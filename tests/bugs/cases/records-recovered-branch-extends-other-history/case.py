"""Bug: After a recovery, a branch appends to the history of another branch instead of stopping. The status is 0.

Promises: H5, K2.
Trigger: The named checkpoint precedes the history's first record. The branch has a longer interval, and rank 0 is
killed before its first record. Without the kill, as in the control, the branch stops and changes nothing.
Cause: `is_new_branch_` holds only in the branch's first epoch. A later one takes the store for that of another run.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_branch(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    model = [PYTHON, scenario.copy_source("model.py")]
    status = run.run_to_end(["--nodes", 2], [*model, 1, 2, 4])
    require(status == 0, f"the first branch gave {format_outcome(run, status, '')}")
    expected_files = run.read_files()
    run.start_launcher(["--nodes", 2, "--resume-from", "spin-up"], [*model, 10, 40, 40])
    while not scenario.is_control and run.launcher.poll(0.05) is None:
        if any(line.startswith("step 10 ") for line in run.read_lines()):
            run.kill_program(0)
            break
    status = run.wait_for_exit()
    files = run.read_files()
    actual = f"status {status} and {describe_difference(expected_files, files)}"
    return status == 1 and files == expected_files, "status 1 and an unchanged history", actual


run_scenario(check_branch)
