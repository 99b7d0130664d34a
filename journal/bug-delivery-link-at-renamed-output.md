# A recovery replaces a renamed output by a symbolic link to itself

Cases: `delivery-link-at-renamed-output`. Found by a model tester of the part `delivery`.

## How it showed

`main` renames the result of a launch, and creates a symbolic link at its old path. After a recovery, the new name is a
link and the outputs are gone, with status 0.

## Cause

By the tester's reading: the fast-forward resolves the early launch through the real link, because the journal does not
record that the path was absent before the output.

## Fix

None yet: the bug is open. It was not tried.

## Test

The case.
