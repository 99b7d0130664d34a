"""Bug: A mean counts a fill value as data if a cell's other samples lie on both sides of it, with status 0.

Trigger: the samples of a cell are -2000, the fill value -999, and 2000. The control has the sample -1000 instead, and
must get its mean.
"""

import math

import zarr

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

MODEL = """
import sys, reprise
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
flux, mean = runtime.create_field("flux", tiles), runtime.create_mean("mean", tiles)
for sample in (-2000, int(sys.argv[1]), 2000):
    flux[:] = sample
    runtime.add_to_mean(mean, flux, tiles, 1)
runtime.append_fields("history.zarr", {"mean": reprise.StoredField(mean, attributes={"_FillValue": -999.0})}, 3)
"""


def check_mean(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    run = scenario.complete_run("--nodes 1", [PYTHON, "-c", MODEL, -1000 if scenario.is_control else -999], directory)
    expected = -1000 / 3 if scenario.is_control else -999
    mean = zarr.open_group(str(directory / "history.zarr"), mode="r")["mean"][0, 0] if run.status == 0 else math.nan
    return select_outcome(mean == expected, run.status == 1), expected, f"{mean}, {run.describe_result()}"


run_scenario(check_mean)
