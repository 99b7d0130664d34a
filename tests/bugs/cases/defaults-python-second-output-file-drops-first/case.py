"""Bug: The first file of a Python task with two `OutputFile` parameters is lost, with status 0.

Trigger: One task has two such parameters. Both receive the staging path of the last one. A refusal would pass.

Control: Each file has a task of its own.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict

EXPECTED_FILES = {"level.txt": b"level [1.0, 2.0]\n", "total.txt": b"total 3.0\n"}


def check_files(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "two-tasks" if scenario.is_control else "two-parameters"]
    directory = scenario.create_directory("work")
    process = scenario.complete_run("--nodes 2 --workers 1", command, directory)
    files = {name: content for name, content in read_tree(directory).items() if name in EXPECTED_FILES}
    is_refused = not scenario.is_control and process.status == 1 and "write_both" in process.error
    is_exact = process.status == 0 and files == EXPECTED_FILES
    return is_exact or is_refused, "both files, or a refusal", f"{files}, {process.describe_result()}"


run_scenario(check_files)
