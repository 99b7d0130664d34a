"""Copies the text of its argument between tiles, saves it in a checkpoint, and writes it to a store."""

import sys

import numpy
import reprise


def copy_tile(source: reprise.Read, target: reprise.Write) -> None:
    target[:] = source


runtime = reprise.Runtime()
values = numpy.frombuffer(sys.argv[1].encode() * 1000, numpy.uint8)
tiles = runtime.create_partition(3 * len(values), 3)
text = runtime.create_field("text", tiles, numpy.uint8)
runtime.write(text[tiles[0]], values)
for index in (1, 2):
    runtime.launch(copy_tile, text[tiles[index - 1]], text[tiles[index]])
runtime.save_fields("text.zarr", {"text": text})
runtime.wait(runtime.request_checkpoint())
print(runtime.read(text[tiles[2]]).tobytes()[: len(sys.argv[1])].decode())
