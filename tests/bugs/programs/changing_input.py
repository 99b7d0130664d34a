"""Usage: changing_input.py KIND [wait]. Writes flux.bin before each launch, whose tasks read it as KIND says."""

import functools
import mmap
import multiprocessing
import os
import subprocess
import sys
import time
from multiprocessing.connection import Connection

import reprise

KIND = sys.argv[1]
RECORD_SIZE = 1 << 20  # Tasks read a file of this size in place.


def write_flux(step: int) -> None:
    with open("flux.bin", "ab" if KIND.startswith("append") else "r+b") as file:
        file.write(bytes([step]) * RECORD_SIZE)


def serve_writes(connection: Connection) -> None:
    while step := connection.recv():
        write_flux(step)
        connection.send(step)


@functools.cache
def map_flux() -> mmap.mmap:
    with open("flux.bin", "rb") as file:
        return mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)


def read_flux() -> int:
    if KIND == "running-child":
        time.sleep(0.1)  # The next write precedes the open.
    with open("flux.bin", "rb", buffering=0) as file:
        time.sleep(0.05)
        if KIND == "program-descriptor":
            return os.pread(program_descriptor, 1, 0)[0]
        if KIND == "kept-mapping":
            return map_flux()[0]
        if KIND == "append-child":
            return subprocess.run(["tail", "-c", "1"], stdin=file, stdout=subprocess.PIPE, check=True).stdout[0]
        content = file.read()
        assert len(content) == os.fstat(file.fileno()).st_size == file.seek(0, os.SEEK_END)
        return content[-1]


with open("flux.bin", "wb"):
    program_descriptor = os.open("flux.bin", os.O_RDONLY)
own_end, child_end = multiprocessing.Pipe()
if KIND == "running-child":
    multiprocessing.Process(target=serve_writes, args=(child_end,), daemon=True).start()
runtime = reprise.Runtime()
futures = []
for step in range(1, 7):
    if KIND == "running-child":
        own_end.send(step)
        own_end.recv()
    else:
        write_flux(step)
    futures.append(runtime.reduce("max", runtime.launch_index(read_flux, 2)))
    if sys.argv[2:] == ["wait"]:
        runtime.wait(futures[-1])
    time.sleep(0.03)  # A task opens the file before the next write, and reads it afterwards.
print(*[int(runtime.wait(future)) for future in futures])
