"""Creates a directory with a project's group and a default ACL without other users, and writes an output into it."""
import os
import struct
import time
from pathlib import Path

from reprise import OutputFile, Read
from small_model import Model

OWNER, OWNING_GROUP, OTHERS, NO_ID = 1, 4, 32, 0xFFFFFFFF


def write_tile(tile: Read, path: OutputFile) -> None:
    Path(path).write_text(f"{tile.sum()}\n")


os.umask(0o022)
model = Model()
print("ready", model.advance_step(1), flush=True)
time.sleep(1)
entries = [(OWNER, 7, NO_ID), (OWNING_GROUP, 5, NO_ID), (OTHERS, 0, NO_ID)]
acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
os.mkdir("out")
os.chown("out", -1, 61003)
os.chmod("out", 0o2755)
os.setxattr("out", "system.posix_acl_default", acl)
for index in (0, 5):
    model.runtime.launch(write_tile, model.field[model.tiles[index]], f"out/{index}.txt")
model.advance_step(1)
