"""Checks the stop of a run whose task returns with its output open."""

from collections.abc import Sequence

from .comparison import run_program
from .scenario import PYTHON, Scenario
from .trees import write_tree
from .verdict import Verdict

PREVIOUS_CONTENT = b"the previous job's output"


def check_open_output(
    scenario: Scenario, command: Sequence[object], name: str, modes: Sequence[str | None] = ("--nodes 1",)
) -> Verdict:
    """`command` writes the output `name`, and closes it with the argument `close`. `modes` are launcher options."""
    message = f"it has not closed its output file '{name}'; close the file before the task returns"
    expected = (0, False, False) if scenario.is_control else (1, True, True)
    for options in modes:
        result = run_program(
            scenario,
            [*command, "close" if scenario.is_control else "keep"],
            options,
            lambda directory: write_tree(directory, {name: PREVIOUS_CONTENT}),
            timeout_seconds=100,
        )
        actual = (result.status, message in result.error, result.files == {name: PREVIOUS_CONTENT})
        if actual != expected:
            break
    details = f"{actual} with the options {options}: {result.error[-200:]}"
    return actual == expected, f"(status, message, unchanged files) = {expected}", details


def check_open_dataset(library: str, scenario: Scenario) -> Verdict:
    return check_open_output(scenario, [PYTHON, scenario.copy_source("open_dataset.py"), library], "level.nc")
