"""Bug: reports-nested-store-zeros.

Trigger: `load_fields` of a store with nested chunk keys (`depth/0/1`) and no `dimension_separator`, as the
`NestedDirectoryStore` of zarr before 2.8 wrote it. The control has that member.
"""

import itertools
import json
import struct

from harness.comparison import run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def write_store(store, has_separator):
    metadata = {
        "zarr_format": 2,
        "shape": [6, 8],
        "chunks": [3, 4],
        "dtype": "<f8",
        "order": "C",
        "fill_value": 0.0,
        "compressor": None,
        "filters": None,
        **({"dimension_separator": "/"} if has_separator else {}),
    }
    for chunk_row, chunk_column in itertools.product(range(2), repeat=2):
        path = store / f"depth/{chunk_row}/{chunk_column}"
        path.parent.mkdir(parents=True, exist_ok=True)
        values = [8 * (3 * chunk_row + row) + 4 * chunk_column + column + 1 for row in range(3) for column in range(4)]
        path.write_bytes(struct.pack("<12d", *values))
    (store / ".zgroup").write_text(json.dumps({"zarr_format": 2}, indent=4))
    (store / "depth/.zarray").write_text(json.dumps(metadata, indent=4, sort_keys=True))


def check_scenario(scenario: Scenario) -> Verdict:
    result = run_reference_program(
        scenario,
        [PYTHON, scenario.find_source("program.py")],
        options="--nodes 2",
        prepare=lambda directory: write_store(directory / "depth.zarr", scenario.is_control),
    )
    accepted_outputs = ["1176"] if scenario.is_control else ["1176", "refused"]
    return result.output.strip() in accepted_outputs, " or ".join(accepted_outputs), result.output.strip()


run_scenario(check_scenario)
