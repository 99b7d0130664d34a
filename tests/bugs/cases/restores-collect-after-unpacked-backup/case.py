"""Bug: `reprise collect` restores nothing from an unpacked backup, deletes its copies, and exits with status 0.

Trigger: tar saves the run directory of a run with `--output-location local`. The outputs are collected, and later lost.
The backup is unpacked over the run directory, and collected. The control removes the run directory first.
"""

import shutil

from harness.branching import Model, select_files
from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

ARGUMENTS = "steps=10 file=1"


def check_collect(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    _, expected_files = model.run_reference(ARGUMENTS)
    case = scenario.create_directory("case")
    model.complete_run(case, "--output-location local", ARGUMENTS)
    run_checked("tar", "-cf", "backup.tar", "case/run")
    require(scenario.run_reprise("collect", "--run-directory", "run", cwd=case).status == 0, "collect failed")
    shutil.rmtree(case / "out")
    if scenario.is_control:
        shutil.rmtree(case / "run")
    run_checked("tar", "-xf", "backup.tar")
    collect = scenario.run_reprise("collect", "--run-directory", "run", cwd=case)
    files = select_files(read_tree(case))
    copy_count = len(list(case.glob("run/node-*/checkpoints/output-*")))
    actual = f"{collect.describe_result()}, {describe_difference(expected_files, files)}, {copy_count} packs remain"
    return collect.status == 0 and files == expected_files, "status 0, equal files", actual


run_scenario(check_collect)
