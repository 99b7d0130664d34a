# A recovery repeated a clearing on files that the user had added

Cases: `files-recovery-removes-user-file`. Found by a model tester of the part `files`.

## How it showed

In a directory with `plot.py`, the repeated set-up removed a new `*.csv` file.

## Cause

Listings of a directory with a Python module were neither recorded nor repeated.

## Fix

They are. Only added modules stay visible, for the importer.

## Test

The case.

## Cost

The journal has those listings.

## Rejected and left open

Open: in such a directory, a removed file does not stop the repeat. The importer lists it, so that would refuse a run
after an editor has removed a temporary file.
