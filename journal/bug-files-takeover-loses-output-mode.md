# A new rank 0 lost the mode that the program had given an output

Cases: `files-takeover-loses-output-mode`. Found by a model tester of the part `files`.

## How it showed

A file with mode 600 had 644 after the loss of rank 0's machine.

## Cause

The installation waited for the restoration only after a removal or a rename, so it found no file to change.

## Fix

It also waits if the program has changed the attributes of an output.

## Test

The case.

## Cost

Such a takeover waits until the outputs are restored.
