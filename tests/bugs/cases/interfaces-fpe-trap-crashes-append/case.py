"""Bug: With `gfortran -ffpe-trap=invalid`, `reprise_append_fields` crashes on a mean or on single precision.

Promise: R9 (traps are among the supported modes), L1, H4.
Trigger: the program traps invalid operations, and all its values are finite. The run ends after three SIGFPEs.
Cause: convert_elements (src/runtime/append_fields.cpp) runs with the modes of the launch, and compares each value with
`<=` against a marker that is NaN if there is no `_FillValue`.
Control: the program is compiled without the option.
"""

import zarr
from harness.scenario import Scenario, run_scenario
from harness.verdict import Outcome, Verdict


def check_history(scenario: Scenario) -> Verdict:
    options = [] if scenario.is_control else ["-ffpe-trap=invalid,zero,overflow"]
    program = scenario.build_program("model.f90", *options)
    directory = scenario.create_directory("work")
    run = scenario.complete_run("--nodes 2 --workers 1", [program], directory, 60)
    if run.status != 0:
        return Outcome.FAILS, "status 0", f"status {run.status}: {run.error[-200:]}"
    levels = [zarr.open(str(directory / name), mode="r")["level"][0, 0] for name in ("mean.zarr", "single.zarr")]
    return levels == [2, 2], [2, 2], levels


run_scenario(check_history)
