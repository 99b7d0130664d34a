"""Bug: A repeated output follows a link that `main` creates only later, and overwrites its target.

Trigger: `main` renames an output of rank 1 and links its path to the user's file. The run is killed and resumed.

Control: the run is not killed.
"""

from harness.processes import kill_all, wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict

EXPECTED_FILES = {"archived.txt": b"result\n", "input.txt": b"input\n", "result_1.txt": b"link to input.txt"}
EXPECTED_FILES["result_0.txt"] = b"result\n"


def check_link_target(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    options = ["--nodes", 2, "--checkpoint-interval", 60]
    run = LocalRun(scenario, {"input.txt": "input\n"})
    run.start_launcher(options, command)
    if not scenario.is_control:
        wait_until((run.working_directory / "result_1.txt").is_symlink, "the symbolic link")
        kill_all([run.launcher])
        run.start_launcher([*options, "--resume"], command)
    status = run.wait_for_exit()
    files = read_tree(run.working_directory, True)
    return status == 0 and files == EXPECTED_FILES, f"status 0, {EXPECTED_FILES}", format_outcome(run, status, files)


run_scenario(check_link_target)
