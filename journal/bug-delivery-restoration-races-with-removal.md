# A recovery restored a store while `main` removed it

Cases: `delivery-restoration-races-with-removal`. Found by a model tester of the part `delivery`.

## How it showed

In a recovery, `remove_all` on rank 0 failed with ENOENT or ENOTEMPTY. The
[versions of kept checkpoints](bug-files-extended-run-loads-later-store.md) had caused this.

## Cause

The publisher put the checkpoint's store back while the program was already executing. A call waits for that only if
the journal lacks the version.

## Fix

Execution starts after the restoration if the checkpoint has entries and the journal has a version of an output. A store
that the program has moved to the path is [no longer kept](bug-delivery-return-appends-twice.md) as the checkpoint's.

## Test

The case.

## Cost

Such a recovery waits until its outputs are restored and verified.
