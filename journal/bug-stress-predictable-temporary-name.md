# Another user could plant the hidden name of a new file

Cases: `stress-predictable-temporary-name`. Found by a model tester of the part `stress`.

## How it showed

In a sticky directory, a symbolic link at `.reprise-new-*` made the run truncate an unrelated file and lose its own.

## Cause

The name was predictable, the failure of its removal was ignored, and it was opened without `O_EXCL`.

## Fix

Every hidden file and copy is created exclusively, and written through its descriptor. A name that is taken gets a
random suffix.

## Test

The case.

## Cost

None.

## Rejected and left open

A random name for every file would keep a later writer from removing what a failed one has left.
