"""A task assembles files in a temporary directory beside its output, and archives that directory."""
import os
import shutil
import sys
import tarfile
import tempfile

import reprise
from reprise import OutputFile, Read


def write_archive(tile: Read, path: OutputFile) -> None:
    copy_file = shutil.copyfile if sys.argv[1] == "control" else shutil.copy
    with tempfile.TemporaryDirectory(dir=os.path.dirname(path)) as directory:
        copy_file(sys.argv[0], os.path.join(directory, "model.py"))
        with tarfile.open(path, "w") as archive:
            archive.add(directory, "bundle")


runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
level = runtime.create_field("level", tiles)
runtime.launch(write_archive, level[tiles[0]], "out/bundle.tar")
