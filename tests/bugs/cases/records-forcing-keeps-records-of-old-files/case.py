"""Bug: With a path for each day, `load_forcing` keeps the last records of every earlier day in memory for 10 s or more.

Promise: "A node keeps the decompressed chunks of three records in memory", in docs/history-and-forcing.md.
Trigger: The program passes `wind-DAY.nc` instead of a pattern. Records of 2 MB then add about 10 MB for each day. The
control has a pattern.
Cause: Each path has cache entries of its own, which expire only after 10 s and after 1,000 times their build time.
"""

import netCDF4
from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MAX_GROWTH_MIB = 60


def check_memory(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    for day in range(40):
        with netCDF4.Dataset(run.working_directory / f"wind-{day}.nc", "w") as dataset:
            dataset.createDimension("time", 3)
            dataset.createDimension("x", 250_000)
            times = dataset.createVariable("time", "f8", ("time",))
            times.units = "hours since 1970-01-01"
            times[:] = range(24 * day, 24 * day + 24, 8)
            dataset.createVariable("u10", "f8", ("time", "x"), zlib=True, complevel=1, chunksizes=(1, 250_000))[:] = day
    path_format = "wind-*.nc" if scenario.is_control else "wind-{}.nc"
    status = run.run_to_end(["--nodes", 1], [PYTHON, scenario.copy_source("model.py"), path_format])
    require(status == 0, f"the run gave {format_outcome(run, status, '')}")
    growth_mib = int(next(line for line in run.launcher.error.splitlines() if line.isdigit()))
    return growth_mib <= MAX_GROWTH_MIB, f"a growth of at most {MAX_GROWTH_MIB} MiB in 35 days", f"{growth_mib} MiB"


run_scenario(check_memory)
