"""Bug: The runtime's flush of an open std::ofstream races with the task that closes it, and rows appear twice.

Trigger: one machine, four workers, no fault. The run must stop, and publish only complete files. In the control, each
task closes its own file.
"""

from harness.branching import select_files
from harness.runs import select_error
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "closed" if scenario.is_control else "open"]
    expected_files = {f"report-{index}.txt": (b"." * 99 + b"\n") * 1000 for index in range(300)}
    process = scenario.complete_run("--nodes 1 --workers 4", command, directory := scenario.create_directory("case"))
    files = select_files(read_tree(directory))
    actual = f"status {process.status}, {describe_difference(expected_files, files)} {select_error(process.error)}"
    if not scenario.is_control:
        is_refused = process.status == 1 and "it has not closed its output file 'report-" in process.error
        return is_refused and files.items() <= expected_files.items(), "a stop and only complete files", actual
    return process.status == 0 and files == expected_files, "status 0 and 1000 rows in each file", actual


run_scenario(check_scenario)
