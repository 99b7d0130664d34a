"""Bug: In a case that tar has restored, a return to the first branch keeps an output of the second (status 0).

Trigger: tar rounds modification times down to seconds. The output was written in the second in which the run started,
and another branch overwrites it after the restoration. The control uses the format `posix`, which keeps nanoseconds.
"""

import shutil
import time

from harness.branching import Model, select_files
from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

FIRST_BRANCH = "steps=8 name=2 file=1"
SECOND_BRANCH = "steps=3 name=2 file=1 fork=2 forcing=5"


def check_return(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.directory / "case"

    def complete_run(options: str, arguments: str) -> None:
        process = scenario.complete_run(f"--workers 1 {options}", model.format_command(arguments), case)
        require(process.status == 0, f"the run with '{options}' failed: {process.describe_result()}")

    case.mkdir()
    time.sleep(1 - time.time() % 1)  # The bug shows only if the first outputs are written within this second.
    complete_run("", FIRST_BRANCH)
    run_checked("tar", "--format", "posix" if scenario.is_control else "gnu", "-cf", "backup.tar", "case")
    shutil.rmtree(case)
    run_checked("tar", "-xf", "backup.tar")
    complete_run("--resume-from step-2", SECOND_BRANCH)
    complete_run("--resume-from step-6", FIRST_BRANCH)
    _, expected_files = model.run_reference(FIRST_BRANCH)
    files = select_files(read_tree(case))
    return files == expected_files, "equal files", describe_difference(expected_files, files)


run_scenario(check_return)
