"""A task leaves its output open in HDF5 with a page buffer. The second argument is the directory of a barrier."""

import sys
import time
from pathlib import Path

import h5py
import reprise

BARRIER = Path(sys.argv[2])
open_files = []


def write_level(path: reprise.OutputFile) -> None:
    open_files.append(file := h5py.File(path, "w", fs_strategy="page", page_buf_size=65536))
    file.create_dataset("level", data=[42.0], chunks=(1,))


def wait_at_barrier() -> int:
    (BARRIER / "reached").touch()
    while not (BARRIER / "open").exists():
        time.sleep(0.01)
    return 0


runtime = reprise.Runtime()
runtime.launch(write_level, "level.nc")
runtime.wait(runtime.request_checkpoint())
runtime.wait(runtime.launch(wait_at_barrier))
runtime.finish()
for open_file in open_files:
    open_file.close()
