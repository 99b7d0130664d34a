# A file that cannot be replaced prevented every recovery

Cases: `stress-foreign-directory-recovery`. Found by a model tester of the part `stress`.

## How it showed

A run that appended to a colleague's file in a sticky directory ended at the first failure, and could not be resumed.

## Cause

The installation always renamed a new inode over the path.

## Fix

Such a file is rewritten in place if the earlier writer has certainly ended: it was this node's program, or the run is
resumed. Otherwise the run stops, names the file and says to resume.

## Test

The case.

## Cost

That stop after the loss of rank 0's node. A paused writer's descriptor could otherwise change the file later.
