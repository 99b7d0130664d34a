"""Bug: A masked grid's store of 0.7.0 loads with NaN on land under other tile counts. The status is 0.

Trigger: the store lacks the list of its omitted tiles, as those of 0.7.0 do. The control keeps it.
"""

import zarr

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL = """
import sys, numpy, reprise
water = numpy.ones((12, 12), bool)
water[8:, 8:] = False
runtime = reprise.Runtime()
heat = runtime.create_field("heat", runtime.create_masked_grid([reprise.GridAxis(12, int(sys.argv[1]), 1)] * 2, water))
if sys.argv[1] == "3":
    runtime.save_fields("state.zarr", {"heat": heat})
else:
    runtime.load_fields("state.zarr", {"heat": heat})
    print(numpy.isnan(heat[:]).sum())
"""


def check_store(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("case")
    require(scenario.complete_run("--nodes 1", [PYTHON, "-c", MODEL, 3], directory).status == 0, "the save has failed")
    if not scenario.is_control:
        del zarr.open(str(directory / "state.zarr/heat"), mode="r+").attrs["reprise_omitted_tiles"]
    run = scenario.complete_run("--nodes 1 --overwrite", [PYTHON, "-c", MODEL, 2], directory)
    require(run.status == 0, f"the load has failed: {run.error}")
    return run.result == (0, "0\n"), "no NaN", run.result


run_scenario(check_store)
