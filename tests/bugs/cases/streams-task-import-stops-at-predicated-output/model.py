"""Usage: model.py predicated|plain. Each tile writes a dump, and then imports a module from the working directory."""

import importlib
import os
import sys

import reprise


def get_flag() -> bool:
    return True


def write_dump(level: reprise.ReadWrite, path: reprise.OutputFile) -> None:
    open(path, "w").close()


def get_depth(level: reprise.ReadWrite) -> int:
    sys.path.append(os.getcwd())
    return int(importlib.import_module("physics").DEPTH)


runtime = reprise.Runtime()
tiles = runtime.create_partition(2, 2)
level = runtime.create_field("level", tiles)
options = {"predicate": runtime.launch(get_flag)} if sys.argv[1] == "predicated" else {}
for index in range(2):
    runtime.launch(write_dump, level[tiles[index]], f"dump_{index}.txt", **options)
print(runtime.wait(runtime.reduce("sum", runtime.launch_index(get_depth, 2, level[tiles]))))
