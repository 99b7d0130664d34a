# A recovery saw the failed epoch's outputs of an index launch

Cases: `files-recovery-sees-future-point-output`. Found by a model tester of the part `files`.

## How it showed

A program that looked up the last point's path numbered its dumps wrongly after a recovery.

## Cause

Only point 0's path decided whether the earlier states were journaled.

## Fix

Any known path that starts as the pattern does decides.

## Test

The case.

## Cost

One search of the view for each index launch with an output.
