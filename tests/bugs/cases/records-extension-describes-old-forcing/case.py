"""Bug: In an extension, `describe_forcing` gives the `last_time` of the first invocation, although later files have
been added.

Promises: H11, P1, P3.
Trigger: The program checks at its start that the forcing covers the run. The user adds the next day's file and extends
the run, which then fails its check. A program that runs until `last_time` does nothing, with status 0. The control has
both files from the start.
Cause: The description is the result of a wait, so each resume replays it from the wait log.
"""

from pathlib import Path

import netCDF4
from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def write_wind(directory: Path, day: int) -> None:
    directory.mkdir(exist_ok=True)
    with netCDF4.Dataset(directory / f"day-{day}.nc", "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.createDimension("time", 24)
        dataset.createDimension("x", 8)
        times = dataset.createVariable("time", "f8", ("time",))
        times.units = "hours since 1970-01-01"
        times[:] = range(24 * day, 24 * day + 24)
        dataset.createVariable("u10", "f8", ("time", "x"))[:] = day + 1


def check_extension(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    model = [PYTHON, scenario.copy_source("model.py")]
    for day in range(2 if scenario.is_control else 1):
        write_wind(run.working_directory / "wind", day)
    status = run.run_to_end(["--nodes", 2], [*model, 24])
    require(status == 0, f"the first invocation gave {format_outcome(run, status, '')}")
    if not scenario.is_control:
        write_wind(run.working_directory / "wind", 1)
    status = run.run_to_end(["--nodes", 2, "--resume"], [*model, 48])
    last_line = "".join(run.read_lines()[-1:])
    outcome = select_outcome(status == 0 and last_line == "total 72.0", status == 1)
    return outcome, "status 0, total 72.0", format_outcome(run, status, last_line)


run_scenario(check_extension)
