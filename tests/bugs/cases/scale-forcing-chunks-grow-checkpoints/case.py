"""Bug: Each Zarr chunk that load_forcing has read stays in every later checkpoint, and in the agents' memory.

Promises: T4 and B6 (bounded over 200,000 steps), T12. It is the growth of K56, here for inputs that a plain model
reads: about 60 bytes in each checkpoint and 1 KB in the agent of rank 0 for each chunk.
Trigger: 2,000 hourly records of 16 chunks each. In the control, a chunk holds 500 records.
Cause: InputRecords::known_records_ never drops an input, and encode_known_records writes all of them into the metadata
of every checkpoint, while the issuing thread of rank 0 waits.
"""

import json
import struct
from pathlib import Path

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

RECORD_COUNT = 2000
CHUNK_COUNT = 16
CHUNK_LENGTH = 4
MAX_GROWTH_BYTES = 512 << 10


def write_array_metadata(directory: Path, shape: list[int], chunks: list[int], attributes: dict[str, object]) -> None:
    directory.mkdir(parents=True)
    array = {"zarr_format": 2, "compressor": None, "filters": None, "order": "C", "fill_value": "NaN", "dtype": "<f8"}
    (directory / ".zarray").write_text(json.dumps(array | {"shape": shape, "chunks": chunks}))
    (directory / ".zattrs").write_text(json.dumps(attributes))


def write_store(store: Path, records_per_chunk: int) -> None:
    time_attributes = {"_ARRAY_DIMENSIONS": ["time"], "units": "seconds since 1970-01-01"}
    write_array_metadata(store / "time", [RECORD_COUNT], [RECORD_COUNT], time_attributes)
    shape, chunks = [RECORD_COUNT, CHUNK_COUNT * CHUNK_LENGTH], [records_per_chunk, CHUNK_LENGTH]
    write_array_metadata(store / "wind", shape, chunks, {"_ARRAY_DIMENSIONS": ["time", "element"]})
    (store / ".zgroup").write_text('{"zarr_format": 2}')
    (store / "time/0").write_bytes(b"".join(struct.pack("<d", 3600 * index) for index in range(RECORD_COUNT)))
    for row in range(RECORD_COUNT // records_per_chunk):
        for column in range(CHUNK_COUNT):
            (store / f"wind/{row}.{column}").write_bytes(struct.pack("<d", row) * records_per_chunk * CHUNK_LENGTH)


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    write_store(work / "wind.zarr", 500 if scenario.is_control else 1)

    def measure_checkpoints(step_count: int) -> int:
        command = [model, "wind.zarr", CHUNK_COUNT * CHUNK_LENGTH, 0, step_count, 3600, 0]
        process = scenario.complete_run("--nodes 1 --workers 1 --overwrite", command, work, 100)
        require(process.status == 0, process.describe_result())
        return sum(path.stat().st_size for path in (work / "run/node-0/checkpoints").iterdir())

    short_bytes, long_bytes = measure_checkpoints(20), measure_checkpoints(RECORD_COUNT)
    return (
        long_bytes - short_bytes < MAX_GROWTH_BYTES,
        f"checkpoints of about the {short_bytes >> 10} KiB that they have after 20 records",
        f"{long_bytes >> 10} KiB after {RECORD_COUNT}",
    )


run_scenario(check_product)
