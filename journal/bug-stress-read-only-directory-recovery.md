# A recovery could not write to a directory that the program later made read-only

Cases: `stress-read-only-directory-recovery`, `specs-write-protected-directory`. Found by a model tester of the part
`stress`.

## How it showed

A repeated `open` failed with `EACCES`, which gave a wrong result or ended the run. Nodes behind rank 0 failed in the
same way.

## Cause

Every process tested the real directory, which has its latest mode.

## Fix

`DirectoryAttributes` journals a directory's mode before its first change. Other processes test their proxy, which
starts with that mode. An installation makes these directories writable, and then gives them the view's modes.

## Test

The cases, which run as an ordinary user.

## Cost

A proxy for each directory in which a process changes an entry.
