# A recovery deleted a user's file without a backup

Cases: `files-recovery-deletes-restored-file`. Found by a model tester of the part `files`.

## How it showed

The user put a file at the path of an output that the program had removed. A recovery deleted it.

## Cause

The repeated removal made no backup at any path that had been an output.

## Fix

It makes one unless the file is the version that the program removed, or this epoch has restored it.

## Test

The case.

## Cost

None.

## Rejected and left open

Leaving the file in place would also leave a failed epoch's later output there.
