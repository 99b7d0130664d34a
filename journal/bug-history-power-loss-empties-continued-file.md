# A power loss emptied a file that the layer had replaced by a copy

Cases: `history-power-loss-empties-continued-file`, `history-power-loss-recovery-undoes-fsync`. Found by a model tester
of the part `history`.

## How it showed

On XFS, a continued history and a synced restart file had 0 bytes.

## Cause

A copy was renamed over a durable file without an `fsync`.

## Fix

A copy that replaces a file, and a backup, are synced first.

## Test

The cases.

## Cost

That `fsync`, also for each file that a recovery installs.
