# Moving a directory to another file system lost the results

Cases: `specs-move-across-file-systems`. Found by a model tester of the part `specs`.

## How it showed

The rename failed half-way on rank 0 and succeeded on the others. `mv` then failed, and the script removed the only
copy.

## Cause

No role compared the mounts, so `EXDEV` came from the middle of the move.

## Fix

`rename` and `link` compare the mounts of the closest existing directories first, on every node.

## Test

The case.

## Cost

Two `statx` calls for a rename between directories.
