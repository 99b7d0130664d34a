# A resume after a stop and a power loss was refused

Cases: `history-power-loss-after-stop-refused`. Found by a model tester of the part `history`.

## How it showed

The run took the loss of its own unsynced rows for an edit.

## Cause

The hash of the final content was durable before the content.

## Fix

The file is synced first.

## Test

The case.

## Cost

One `fsync` for each continued input at the end of a run.
