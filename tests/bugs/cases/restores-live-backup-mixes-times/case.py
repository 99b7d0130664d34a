"""Bug: A backup of a running case resumes with an output from another time than its checkpoint (status 0).

Trigger: a backup copies the node directories, the journal and the outputs in any order, and the run passes a checkpoint
in between. The control copies all parts at one time.
"""

import itertools
import shutil
from pathlib import Path

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=29 name=10 latest=10 read=25"
PARTS = ("run/node-*", "run/file-versions", "out")


def restore_backup(steps: tuple[int, ...]) -> None:
    """Takes each of PARTS from the copy after the corresponding element of `steps`."""
    shutil.rmtree("case")
    run_checked("cp", "-a", f"copy-{steps[0]}", "case")
    for part, step in zip(PARTS[1:], steps[1:], strict=True):
        shutil.rmtree(Path("case", part))
        run_checked("cp", "-a", Path(f"copy-{step}", part), Path("case", part))


def check_backups(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    expected_line = model.run_reference(ARGUMENTS)[0][-1]
    case = scenario.create_directory("case")
    for options, step in (("", 12), ("--resume", 22)):
        model.interrupt_run(case, options, ARGUMENTS, step)
        run_checked("cp", "-a", "case", f"copy-{step}")
    wrong_results = []
    for steps in itertools.product((12, 22), repeat=len(PARTS)):
        is_mixed = len(set(steps)) > 1
        if is_mixed == scenario.is_control:
            continue
        restore_backup(steps)
        resumed = model.start_run(case, "--resume", ARGUMENTS).wait_for_exit()
        is_exact = resumed.status == 0 and resumed.output.splitlines()[-1] == expected_line
        if not is_exact and not (is_mixed and resumed.status == 1 and "latest.txt" in resumed.error):
            wrong_results.append(f"{steps}: {resumed.describe_result()}")
    return not wrong_results, f"'{expected_line}', or an error that names the file", wrong_results


run_scenario(check_backups)
