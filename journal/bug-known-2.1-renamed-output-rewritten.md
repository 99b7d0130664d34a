# A renamed output whose path was written again did not survive the loss of rank 0

Cases: `known-2.1-renamed-output-rewritten`. Found by the review of known bugs, and reproduced by a model tester.

## How it showed

The new rank 0 stopped with `the machine of rank 0 does not have that file`.

## Cause

The catalog dropped a version when its declared path got a later one, whatever other names it had.

## Fix

With [the history of outputs](bug-files-collect-restores-removed.md), a renamed version keeps its copies. If the new
rank 0's journal lacks its content, the publisher restores it into the private directory, and the installation links it
from there. A member of a renamed store is restored in the same way.

## Test

The case, `ARenamedOutputDoesNotGetTheContentOfALaterOne`, which had expected the stop, and
`ANewCoordinatorGetsTheResultOfEveryChangeToOutputs`.

## Cost

Renamed outputs have three copies like the others. They keep them even if the user removes the renamed file, because a
takeover repeats the rename.
