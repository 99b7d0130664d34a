"""Runs open_dataset.py, and kills it after its checkpoint unless the scenario is the control."""

import os

import netCDF4
from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario
from harness.verdict import Verdict


def check_open_dataset(library: str, scenario: Scenario) -> Verdict:
    barrier = scenario.create_directory("barrier")
    os.environ["REPRISE_DIRECT_PATHS"] = str(barrier)
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 1], [PYTHON, scenario.copy_source("open_dataset.py"), library, barrier])
    wait_until((barrier / "reached").exists, "the barrier", 100)
    if not scenario.is_control:
        scenario.signal_program(run.run_directory, 0)
    (barrier / "open").touch()
    status = run.wait_for_exit(100)
    try:
        with netCDF4.Dataset(run.working_directory / "level.nc") as file:
            content = str(file["level"][:].tolist())
    except (OSError, IndexError) as error:
        content = repr(error)
    actual = format_outcome(run, status, content)
    return actual == "status 0, [42.0]", "status 0, [42.0]", actual
