"""Prints whether the inode number of each directory entry equals that of `stat`."""

import os
import sys
from pathlib import Path

import reprise

runtime = reprise.Runtime()
Path("table.txt").write_text("row\n")
for entry in os.scandir():
    inode = entry.stat().st_ino if sys.argv[1] == "control" else entry.inode()
    print(entry.name, inode == os.stat(entry.name).st_ino)
