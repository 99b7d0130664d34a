"""Completes an output file that its task has left open."""

import contextlib
import gc
import io


def flush_files(descriptor: int) -> None:
    for file in gc.get_objects():
        if issubclass(type(file), (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)):
            with contextlib.suppress(ValueError):  # It is closed, or has no descriptor.
                if file.fileno() == descriptor:
                    file.flush()


def release_descriptor(descriptor: int) -> None:
    """A netCDF4.Dataset, for one, is part of a cycle, so only a collection closes it after its task."""
    flush_files(descriptor)  # A collection may close a file before its buffer.
    gc.collect()
