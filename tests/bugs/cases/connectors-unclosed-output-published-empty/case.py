"""Bug: With `coordinator`, an output that its task has not closed is published without its data, and the run succeeds.

Trigger: a Fortran task without `CLOSE`, or a Python task that does not close its `netCDF4.Dataset`. The control
closes both.
"""

from pathlib import Path

import netCDF4

from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Outcome, Verdict


def describe_outputs(directory: Path) -> str:
    try:
        with netCDF4.Dataset(directory / "snapshot.nc") as dataset:
            levels = str(dataset["level"][:])
    except (OSError, IndexError) as error:
        levels = repr(error)
    return f"report.txt with {(directory / 'report.txt').read_text()!r}, snapshot.nc with {levels}"


def check_scenario(scenario: Scenario) -> Verdict:
    mode = "control" if scenario.is_control else "trigger"
    reference_directory, directory = scenario.create_directory("reference"), scenario.create_directory("work")
    for command in (
        [scenario.build_program("report.f90", "-O2", "-g"), mode],
        [PYTHON, scenario.copy_source("snapshot.py"), mode],
    ):
        reference = scenario.complete_run("--sequential --overwrite", command, reference_directory)
        result = scenario.complete_run(
            "--nodes 2 --workers 1 --overwrite --output-location coordinator", command, directory
        )
        if (
            not scenario.is_control
            and result.status == 1
            and ("report.txt" in result.error or "snapshot.nc" in result.error)
        ):
            return Outcome.STOPS, "complete files", result.describe_result()
        if reference.status != 0 or result.status != 0:
            raise ScenarioError(f"{reference.describe_result()}; {result.describe_result()}")
    expected, actual = describe_outputs(reference_directory), describe_outputs(directory)
    return expected == actual, expected, actual


run_scenario(check_scenario)
