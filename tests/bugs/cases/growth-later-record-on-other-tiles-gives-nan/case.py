"""Bug: A record whose grid has omitted other tiles than the first record's loads with NaN on land. The status is 0.

Trigger: three jobs with 2, 3 and 2 tiles a side append to one history, and a job without omitted tiles loads each
record. The program has only ever seen zeros on land. Control: all jobs have 2 tiles a side.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL = """
import sys, numpy, reprise
time, tile_count = int(sys.argv[1]), int(sys.argv[2])
water = numpy.ones((12, 12), bool)
water[6:, 6:] = water[8:, :4] = False
runtime = reprise.Runtime()
grid = runtime.create_masked_grid([reprise.GridAxis(12, tile_count, 1)] * 2, water)
heat = runtime.create_field("heat", grid)
if time != 0:
    heat[:6] = time
    heat[11, 5] = numpy.nan
    if tile_count == 2:
        heat[11, 0] = numpy.nan  # On land, in a tile that only the other grid omits.
    runtime.append_fields("history.zarr", {"heat": heat}, time)
for record in range(3) if time == 0 else ():
    heat[:] = 0
    runtime.load_fields("history.zarr", {"heat": heat}, record=record)
    print(numpy.isnan(heat[:]).sum(), numpy.nansum(heat[:]))
"""


def check_records(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    for time, tile_count in ((1, 2), (2, 2 if scenario.is_control else 3), (3, 2), (0, 1)):
        command = [PYTHON, "-c", MODEL, time, tile_count]
        run = scenario.complete_run("--nodes 2 --workers 1 --overwrite", command, directory)
        require(run.status == 0, f"the job of time {time} has failed: {run.error}")
    expected = (0, f"2 72.0\n{2 if scenario.is_control else 1} 144.0\n2 216.0\n")
    return run.result == expected, expected, run.result


run_scenario(check_records)
