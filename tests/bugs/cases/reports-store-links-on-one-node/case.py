"""Bug: A node takes chunks behind a link that only rank 0 can follow for omitted ones, and loads the fill value.

Trigger: separate disks, and a store with nested keys whose chunk directories are links. The control has no links.
"""

import json
import struct

from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

ROW_LENGTH = 65536
METADATA = {"zarr_format": 2, "shape": [4, ROW_LENGTH], "chunks": [1, ROW_LENGTH], "dtype": "<f8", "order": "C",
            "fill_value": 0.0, "compressor": None, "filters": None, "dimension_separator": "/"}
PROGRAM = f"""
import reprise
runtime = reprise.Runtime()
tiles = runtime.create_partition({4 * ROW_LENGTH}, 2)
depth = runtime.create_field("depth", tiles)
runtime.load_fields("input.zarr", {{"depth": depth}})
print(runtime.read(depth[tiles.whole]).min())
"""


def check_scenario(scenario: Scenario) -> Verdict:
    files = {"input.zarr/.zgroup": b'{"zarr_format": 2}', "input.zarr/depth/.zarray": json.dumps(METADATA).encode()}
    cluster = Cluster(scenario, 2, files)
    for row in range(4):
        chunk_directory = f"input.zarr/depth/{row}" if scenario.is_control else f"scratch/{row}"
        directory = cluster.get_working_directory(0) / chunk_directory
        directory.mkdir(parents=True)
        (directory / "0").write_bytes(struct.pack("<d", 10) * ROW_LENGTH)
        for index in range(0 if scenario.is_control else 2):
            (cluster.get_working_directory(index) / f"input.zarr/depth/{row}").symlink_to(f"../../scratch/{row}")
    status = cluster.run_to_end([], [PYTHON, "-c", PROGRAM])
    lines = cluster.read_lines()
    return status == 0 and lines == ["10.0"], ["10.0"], format_outcome(cluster, status, lines)


run_scenario(check_scenario)
