# After a return to a later checkpoint, an appended line appeared twice

Cases: `delivery-return-appends-twice`. Found by a model tester of the part `delivery`.

## How it showed

`main` appended to an output after the checkpoint `late`. After a branch from `early` and a return to `late`, the line
was there twice. The fix of the return had caused this.

## Cause

The checkpoint had no entry for the path, so the branch kept the program's file as its version.

## Fix

When the program ends a version, the checkpoints that have it get an entry that only says so. The journal serves that
version, as before. The cost is an empty directory for each such version and kept checkpoint.

## Test

The case.
