"""A task reads the previous job's state with zarr, and the program saves its own to the same path."""
import sys
import time
from pathlib import Path

import reprise
import zarr

MARKERS, MODE = Path(sys.argv[1]), sys.argv[2]


def wait_for_marker(name: str) -> None:
    while not (MARKERS / name).exists():
        time.sleep(0.01)


def read_state(values: reprise.Write, preceding_marker: str) -> None:
    if preceding_marker:
        wait_for_marker(preceding_marker)
    values[:] = zarr.open("state.zarr", "r")["values"][:]
    (MARKERS / "read").touch()
    wait_for_marker("second-save")


if MODE == "create":
    zarr.open_group("state.zarr", "w").array("values", [7.0])
    sys.exit()
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
field = runtime.create_field("values", tiles)
runtime.launch(read_state, field[tiles.whole], "first-save" if MODE == "trigger" else "")
runtime.flush_launches()
if MODE == "control":
    wait_for_marker("read")
runtime.save_fields("state.zarr", {"values": field}, {"step": 1})
(MARKERS / "first-save").touch()
wait_for_marker("read")
runtime.save_fields("state.zarr", {"values": field}, {"step": 2})
(MARKERS / "second-save").touch()
Path("state.zarr").exists()  # Waits for the publication.
(MARKERS / "published").touch()
wait_for_marker("killed")
print(runtime.read(field[tiles.whole]))
