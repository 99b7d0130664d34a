"""Guards that `load_fields` with a record gives every node the values that the machine of rank 0 has.

Trigger: separate disks. One machine has an older store with other values, and one lacks the chunks of the record.
Control: all machines have the same values.
"""

import json
import os
import struct

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict

CHUNK_LENGTH = 70000
METADATA = {"zarr_format": 2, "shape": [4, 3 * CHUNK_LENGTH], "chunks": [2, CHUNK_LENGTH], "dtype": "<f8", "order": "C",
            "compressor": None, "filters": None, "fill_value": 0, "dimension_separator": "."}


def create_store(first_value: int) -> dict[str, str | bytes]:
    files: dict[str, str | bytes] = {".zgroup": '{"zarr_format": 2}', "wind/.zarray": json.dumps(METADATA)}
    for row in range(2):
        chunk = b"".join(struct.pack("<d", first_value + 2 * row + index) * CHUNK_LENGTH for index in range(2))
        files.update({f"wind/{row}.{column}": chunk for column in range(3)})
    return {f"forcing.zarr/{name}": content for name, content in files.items()}


def check_scenario(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 3, create_store(10))
    if not scenario.is_control:
        write_tree(cluster.get_working_directory(1), create_store(20))
        for path in cluster.get_working_directory(1).glob("forcing.zarr/wind/1.*"):
            os.utime(path, (1, 1))
        for path in cluster.get_working_directory(2).glob("forcing.zarr/wind/1.*"):
            path.unlink()
    status = cluster.run_to_end([], [scenario.build_program("program.cpp")])
    lines = cluster.read_lines()
    expected_lines = ["13.0 13.0"]
    return status == 0 and lines == expected_lines, expected_lines, format_outcome(cluster, status, lines)


run_scenario(check_scenario)
