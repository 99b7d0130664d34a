"""Each task writes and removes a scratch file. With the argument 1, it locks it, as HDF5 does."""
import fcntl
import sys
import tempfile

from reprise import Read
from small_model import Model


def use_scratch_file(tile: Read, should_lock: bool) -> None:
    with tempfile.NamedTemporaryFile(dir=".") as file:
        if should_lock:
            fcntl.flock(file, fcntl.LOCK_EX)
        file.write(tile.tobytes())
        file.flush()


model = Model()
for step in range(5000):
    model.runtime.launch(use_scratch_file, model.field[model.tiles[0]], sys.argv[1] == "1")
