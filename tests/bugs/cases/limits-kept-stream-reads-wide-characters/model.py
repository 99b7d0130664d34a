"""A task reads one character of table.txt, through a C stream that an earlier task has opened."""

import ctypes
import functools
import sys
from pathlib import Path

import reprise

LIBC = ctypes.CDLL(None)
LIBC.fopen.restype = ctypes.c_void_p


@functools.cache
def open_table() -> ctypes.c_void_p:
    return ctypes.c_void_p(LIBC.fopen(b"table.txt", b"r"))


def prepare_table(tile: reprise.ReadWrite) -> int:
    open_table()
    return 0


def read_character(tile: reprise.ReadWrite) -> int:
    name = sys.argv[1]
    function = LIBC[name]
    buffer = ctypes.create_unicode_buffer(2)
    if "scanf" in name:
        function(open_table(), "%lc", buffer)
    elif name.endswith("_chk"):
        function(buffer, ctypes.c_size_t(2), 2, open_table())
    elif "getws" in name:
        function(buffer, 2, open_table())
    else:
        return int(function(open_table()))
    return ord(buffer[0])


runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
tile = runtime.create_field("level", tiles)[tiles[0]]
Path("table.txt").write_text("4")
runtime.wait(runtime.launch(prepare_table, tile))
Path("table.txt").write_text("9")
print("character", chr(runtime.wait(runtime.launch(read_character, tile))))
