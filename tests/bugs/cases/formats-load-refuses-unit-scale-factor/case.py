"""Bug: `load_fields` refuses floating-point values as packed if they have `scale_factor = 1` and `add_offset = 0`.

Promise: O14.
Trigger: those two attributes, which change no value. `load_forcing` and xarray read the file. The control omits them.
Cause: check_packing (src/encoding/cf_conventions.cpp:154) requires the field to declare each attribute that the array
has.
"""

import netCDF4
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

EXPECTED_OUTPUT = "[280.0, 281.0, 282.0, 283.0]\n"


def fill_dataset(dataset: netCDF4.Dataset, is_trigger: bool) -> None:
    dataset.createDimension("x", 4)
    variable = dataset.createVariable("temperature", "f4", ("x",))
    variable[:] = [280, 281, 282, 283]
    if is_trigger:
        variable.setncatts({"scale_factor": variable.dtype.type(1), "add_offset": variable.dtype.type(0)})


def check_output(scenario: Scenario) -> Verdict:
    work = scenario.create_directory("work")
    with netCDF4.Dataset(work / "input.nc", "w") as dataset:
        fill_dataset(dataset, is_trigger=not scenario.is_control)
    result = scenario.complete_run("--nodes 2 --workers 1", [PYTHON, scenario.copy_source("model.py")], work)
    errors = [line for line in result.error.splitlines() if "Error" in line]
    outcome = select_outcome(result.result == (0, EXPECTED_OUTPUT), result.status == 1)
    return outcome, EXPECTED_OUTPUT, result.output or errors[-1:]


run_scenario(check_output)
