"""Bug: `load_forcing` reads an absent chunk of a Zarr store as valid data. A wind of 10 m/s becomes 0 for a record that
an interrupted copy lacks, with status 0.

Promises: H9, H10, O15. docs/stores.md says that a chunk which zarr has omitted reads as the fill value or as zeros, but
this store has no fill value, and zarr's specification leaves such a chunk undefined.
Trigger: A store without a fill value, as xarray writes it for `_FillValue: None`, lacks one chunk. The control has all.
Cause: parse_fill_values (src/zarr/metadata.cpp:181) takes 0 for a null fill value, and decode_chunk
(src/zarr/chunk_reader.cpp:68) fills the chunk with it.
"""

import json
import math

import zarr
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_forcing(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    group = zarr.open_group(str(run.working_directory / "wind.zarr"), mode="w")
    times = group.array("time", [0.0, 1.0, 2.0], fill_value=None)
    times.attrs.update(_ARRAY_DIMENSIONS=["time"], units="hours since 2024-03-01")
    group.array("u10", [[10.0] * 4] * 3, chunks=(1, 4), fill_value=None).attrs.update(_ARRAY_DIMENSIONS=["time", "x"])
    if not scenario.is_control:
        (run.working_directory / "wind.zarr/u10/2.0").unlink()
    status = run.run_to_end(["--nodes", 2], [PYTHON, scenario.copy_source("forcing_model.py"), "wind.zarr", 1.5])
    values = json.loads(run.read_lines()[0]) if status == 0 else []
    is_reported = (status == 1 and "wind.zarr" in run.launcher.error) or (status == 0 and all(map(math.isnan, values)))
    is_right = values == [10] * 4 if scenario.is_control else is_reported
    return is_right, "a refusal or missing values; 10 with all chunks", format_outcome(run, status, values)


run_scenario(check_forcing)
