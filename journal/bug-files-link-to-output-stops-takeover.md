# After a hard link to an output, the loss of rank 0 stopped the run

Cases: `files-link-to-output-stops-takeover`. Found by a model tester of the part `files`.

## How it showed

The new rank 0 reported that it did not have a file of which the checkpoint had copies.

## Cause

`link` did not set the flag that made the installation wait for the restoration.

## Fix

The installation waits whenever [the history of outputs](bug-files-collect-restores-removed.md) has an entry, and a link
is one.

## Test

The case, and `ANewCoordinatorGetsTheResultOfEveryChangeToOutputs`.

## Cost

None.
