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
