"""Bug: Two fields of equal length that read one forcing variable through other indices read its records again in each
step.

Promise: "A node keeps the decompressed chunks of three records in memory" (docs/history-and-forcing.md), and so T8.
Trigger: a western and an eastern boundary of 512 points each, and 200 steps between two records of 2 MiB. In the
control, the eastern one has 511 points.
Cause: get_tile_forcing (src/runtime/load_forcing.cpp) keys the cache by the encoded source and the point, but not by
the field or its indices. The two tasks evict each other's TileForcing, and with it the chunks.
"""

import json
import struct
from pathlib import Path

from harness.costs import run_wrapped
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

SIDE_LENGTH = 512
RECORD_COUNT = 3
MAX_MEBIBYTES = 100


def write_array_metadata(directory: Path, shape: list[int], chunks: list[int], attributes: dict[str, object]) -> None:
    directory.mkdir(parents=True)
    array = {"zarr_format": 2, "compressor": None, "filters": None, "order": "C", "fill_value": "NaN", "dtype": "<f8"}
    (directory / ".zarray").write_text(json.dumps(array | {"shape": shape, "chunks": chunks}))
    (directory / ".zattrs").write_text(json.dumps(attributes))


def write_store(store: Path) -> None:
    time_attributes = {"_ARRAY_DIMENSIONS": ["time"], "units": "seconds since 1970-01-01"}
    write_array_metadata(store / "time", [RECORD_COUNT], [RECORD_COUNT], time_attributes)
    plane = [SIDE_LENGTH, SIDE_LENGTH]
    write_array_metadata(
        store / "level", [RECORD_COUNT, *plane], [1, *plane], {"_ARRAY_DIMENSIONS": ["time", "y", "x"]}
    )
    (store / ".zgroup").write_text('{"zarr_format": 2}')
    (store / "time/0").write_bytes(b"".join(struct.pack("<d", 3600 * index) for index in range(RECORD_COUNT)))
    for index in range(RECORD_COUNT):
        (store / f"level/{index}.0.0").write_bytes(struct.pack("<d", index) * SIDE_LENGTH**2)


def count_read_bytes() -> int:
    """Includes the descendants that have been reaped."""
    return int(dict(line.split(": ") for line in read_text("/proc/self/io").splitlines())["rchar"])


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    write_store(scenario.enter_directory("work") / "sea.zarr")
    initial_bytes = count_read_bytes()
    run_wrapped(scenario, [], "--nodes 1 --workers 1", [model, SIDE_LENGTH - 1 if scenario.is_control else SIDE_LENGTH])
    mebibytes = (count_read_bytes() - initial_bytes) >> 20
    return mebibytes < MAX_MEBIBYTES, f"under {MAX_MEBIBYTES} MiB of reads for a store of 6 MiB", f"{mebibytes} MiB"


run_scenario(check_product)
