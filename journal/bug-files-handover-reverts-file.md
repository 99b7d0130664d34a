# A handover replaced the program's file by an older output

Cases: `files-handover-reverts-file`. Found by a model tester of the part `files`.

## How it showed

`main` had overwritten a task's `settings.txt`. After a node had rejoined, the file had the task's content again, with
status 0.

## Cause

The new epoch restored every record of the catalog, and the process that stayed rank 0 had no copy to install over it.

## Fix

With [the history of outputs](bug-files-collect-restores-removed.md), a version that has lost its path is not restored
there. A store is compared without the members that the program has replaced.

## Test

The case, and `ANewCoordinatorGetsTheResultOfEveryChangeToOutputs`.

## Cost

None.
