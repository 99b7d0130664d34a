"""Resumes a backup that has out/ from step 12, and the run directory from step 22. A control has both from step 22."""

import os
import shutil

from .branching import Model, select_files
from .processes import run_checked
from .scenario import Scenario
from .trees import read_tree
from .verdict import Verdict


def check_live_backup(scenario: Scenario, outputs: str, omitted_path: str, has_launcher: bool = True) -> Verdict:
    """`outputs` are arguments of the model. Expects all outputs, or an error that names `omitted_path`."""
    arguments = f"steps=25 name=10 {outputs}"
    model = Model(scenario)
    _, expected_files = model.run_reference(arguments)
    case = scenario.create_directory("case")
    model.interrupt_run(case, "", arguments, 12)
    run_checked("cp", "-a", case / "out", "out-backup")
    model.interrupt_run(case, "--resume", arguments, 22)
    if not scenario.is_control:
        shutil.rmtree(case / "out")
        shutil.move("out-backup", case / "out")
    if has_launcher:
        processes = [model.start_run(case, "--resume", arguments)]
    else:
        os.chdir(case)
        options = ["--workers", 1, "--run-directory", "run", "--resume"]
        processes = scenario.start_nodes(3, *options, "--", *model.format_command(arguments))
    statuses = {process.wait_for_exit(60).status for process in processes}
    files = select_files(read_tree(case))
    wrong_paths = [path for path, content in expected_files.items() if files.get(path) != content]
    is_refused = not scenario.is_control and statuses == {1} and omitted_path in processes[0].error
    is_exact = statuses == {0} and not wrong_paths
    return is_exact or is_refused, "all outputs, or an error", f"wrong {wrong_paths}, {processes[0].describe_result()}"
