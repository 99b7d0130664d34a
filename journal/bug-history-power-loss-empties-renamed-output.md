# A power loss emptied a renamed output

Cases: `history-power-loss-empties-renamed-output`. Found by a model tester of the part `history`.

## How it showed

An output that `main` had read and renamed on another file system had 0 bytes.

## Cause

The rename copied the journal's version back without an `fsync`, and removed the durable file.

## Fix

That copy is synced.

## Test

The case.

## Cost

That `fsync`.
