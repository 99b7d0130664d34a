# Nodes saw different times of a directory

Cases: `specs-directory-time`. Found by a model tester of the part `specs`.

## How it showed

Nodes chose different restart directories as the newest, and the result was wrong with status 0.

## Cause

Every process but the writer answered with a fresh proxy directory.

## Fix

A proxy gets the directory's mode, and the time that it has in the view. The first process that changes a directory's
entries records the previous time in the journal, for those that are behind.

## Test

The case, and `ADirectoryHasItsTimeOnEveryNode`.

## Cost

One note for each existing directory that the run changes.

## Rejected and left open

Open: a proxy's owner, size and link count are still its own. After a recovery, rank 0 sees the time that the failed
epoch has left.
