"""Bug: `describe_forcing` fails for a variable that `load_forcing` reads, if one of its axes has names as its
coordinate.

Promise: H8, and the description of `describe_forcing` in docs/history-and-forcing.md.
Trigger: river discharges have the dimension `river`, whose coordinate is text, as xarray writes it. In the control, it
has numbers. A dimension of length 1 with a name, such as an ensemble member, stops `coastal --wind-field` in the same
way.
Cause: ForcingSeries::read_description (src/forcing/forcing_series.cpp:152) decodes every coordinate as numbers.
"""

import netCDF4
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

EXPECTED_OUTPUT = "[200.0, 300.0]\n"


def fill_dataset(dataset: netCDF4.Dataset, is_trigger: bool) -> None:
    dataset.createDimension("time", 2)
    dataset.createDimension("river", 2)
    dataset.createVariable("time", "f8", ("time",)).units = "days since 2024-03-01"
    dataset["time"][:] = [0, 1]
    rivers = dataset.createVariable("river", str if is_trigger else "i4", ("river",))
    rivers[0], rivers[1] = ("north", "south") if is_trigger else (1, 2)
    dataset.createVariable("discharge", "f8", ("time", "river"))[:] = [[100, 200], [300, 400]]


def check_output(scenario: Scenario) -> Verdict:
    work = scenario.create_directory("work")
    with netCDF4.Dataset(work / "input.nc", "w") as dataset:
        fill_dataset(dataset, is_trigger=not scenario.is_control)
    result = scenario.complete_run("--nodes 2 --workers 1", [PYTHON, scenario.copy_source("model.py")], work)
    errors = [line for line in result.error.splitlines() if "Error" in line]
    outcome = select_outcome(result.result == (0, EXPECTED_OUTPUT), result.status == 1)
    return outcome, EXPECTED_OUTPUT, result.output or errors[-1:]


run_scenario(check_output)
