"""Runs programs/later_change.py, whose task must see the value of its launch."""

from .scenario import PYTHON, Scenario
from .verdict import Verdict

EXPECTED_OUTPUT = "wind 4\n"


def check_later_change(scenario: Scenario, kind: str, has_launcher: bool = True) -> Verdict:
    directory = scenario.create_directory("work")
    (directory / "mesh.txt").touch()
    command = [PYTHON, scenario.copy_source("later_change.py"), kind, *(["wait"] if scenario.is_control else [])]
    if has_launcher:
        process = scenario.start_run("--nodes 2 --workers 1", command, directory)
    else:
        process = scenario.start_process(command, directory)
    return process.wait_for_exit().result == (0, EXPECTED_OUTPUT), EXPECTED_OUTPUT, process.describe_result()


def check_changing_input(scenario: Scenario, kind: str, should_wait: bool) -> Verdict:
    """Runs programs/changing_input.py."""
    expected_output = "1 2 3 4 5 6\n"
    command = [PYTHON, scenario.copy_source("changing_input.py"), kind, *(["wait"] if should_wait else [])]
    process = scenario.complete_run("--nodes 2 --workers 3", command, scenario.create_directory(kind))
    # The change to synchronous launches costs one restart.
    is_right = process.result == (0, expected_output) and "epoch 3" not in process.error
    return is_right, f"{expected_output!r} for {kind}", process.describe_result()


def check_scratch_directories(scenario: Scenario, source_name: str) -> Verdict:
    """Tasks create and enter directories. That must stop with several workers, and be exact with the stated remedy."""
    command = [PYTHON, scenario.copy_source(source_name)]
    if not scenario.is_control:
        refused = scenario.complete_run("--nodes 2 --workers 3", command, scenario.create_directory("refused"))
        if refused.status != 1 or "remove that and pass --workers 1" not in refused.error:
            return False, "status 1, and the remedy", refused.describe_result()
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()
