# Removing a directory that was created for an output diverged

Cases: `layer-removed-output-directory-diverges`. Found by a model tester of the part `layer`.

## How it showed

`shutil.rmtree` got `ENOENT` on a node that was behind rank 0.

## Cause

Whether such a directory counts as an original depends on whether a task has created it by the time that a node looks.
Rank 0 took it for its own change, and removed it without an entry in the journal.

## Fix

A directory that holds declared outputs stays in a view until the program removes it.

## Test

The case.

## Cost

A directory of outputs that the user removes during the run still seems to exist.

## A first attempt

It marked the directory only if it existed at the launch, and still failed in 2 of 10 runs: the task could create it
between two looks of the server. The directory now counts if it has existed at any look.
