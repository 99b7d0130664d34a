# A return to a later checkpoint lacks an output that `main` renames after it

Cases: `delivery-return-misses-renamed-output`. Found by a model tester of the part `delivery`.

## How it showed

After a branch and a return, the repeated rename fails. With an append instead, the line appears twice, with status 0.

## Cause

By reading: the branch's claim of the journal drops the versions after its checkpoint, although the later checkpoints
stay.

## Fix

None yet: the bug is open. The versions that a checkpoint ahead needs would have to outlast the claim. A hard link at
the rename would not do, since compressors refuse a file with a second link.

## Test

The case.
