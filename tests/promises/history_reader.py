"""Reads the recorder's history as xarray does: the consolidated metadata first, and then the chunks that it names."""

import ctypes
import functools
import hashlib
import json
import math
import struct
from collections.abc import Sequence
from pathlib import Path
from typing import Any

ARRAY_NAMES = ("time", "time_bounds", "value", "mean")


def hash_history_record(rows: Sequence[Sequence[float]]) -> str:
    """`rows` has the record's values in each of ARRAY_NAMES."""
    return hashlib.sha256(b"".join(struct.pack(f"<{len(row)}d", *row) for row in rows)).hexdigest()[:16]


@functools.cache
def load_blosc() -> ctypes.CDLL:
    return ctypes.CDLL("libblosc.so.1")


def decompress_chunk(chunk: bytes, size: int) -> bytes:
    buffer = ctypes.create_string_buffer(size)
    if (chunk[12:16] != struct.pack("<I", len(chunk))
            or load_blosc().blosc_decompress_ctx(chunk, buffer, ctypes.c_size_t(size), 1) != size):
        raise ValueError(f"a chunk of {len(chunk)} bytes does not decompress to {size} bytes")
    return buffer.raw


def read_row(array_path: Path, metadata: dict[str, Any], record_index: int) -> tuple[float, ...]:
    if record_index >= metadata["shape"][0]:
        raise ValueError(f"{array_path.name} has only {metadata['shape'][0]} records")
    chunk_index, row_index = divmod(record_index, metadata["chunks"][0])
    row_length = math.prod(metadata["shape"][1:])
    chunk = (array_path / (str(chunk_index) + ".0" * (len(metadata["shape"]) - 1))).read_bytes()
    if metadata["compressor"]:
        chunk = decompress_chunk(chunk, 8 * math.prod(metadata["chunks"]))
    return struct.unpack_from(f"<{row_length}d", chunk, 8 * row_length * row_index)


def read_metadata(path: Path) -> bytes:
    try:
        return (path / ".zmetadata").read_bytes()
    except FileNotFoundError:
        return b""


def hash_history_records(path: Path, first_index: int = 0) -> tuple[int, dict[int, str]]:
    """Returns the record count, and the hash of each record from `first_index` on, or the reason that it has none.

    A restart may remove records between the two reads, so an error counts only if the metadata have not changed.
    """
    while content := read_metadata(path):
        hashes: dict[int, str] = {}
        record_count = record_index = 0
        try:
            arrays = {name: json.loads(content)["metadata"][f"{name}/.zarray"] for name in ARRAY_NAMES}
            record_count = max(array["shape"][0] for array in arrays.values())
            for record_index in range(max(0, min(first_index, record_count - 1)), record_count):
                hashes[record_index] = hash_history_record(
                    [read_row(path / name, array, record_index) for name, array in arrays.items()])
        except (OSError, ValueError, KeyError, struct.error) as error:
            if read_metadata(path) != content:
                continue
            hashes[record_index] = f"incomplete: {error}"
        return record_count, hashes
    return 0, {}
