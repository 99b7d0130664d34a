# A skipped task's output path makes a new rank 0 lose a renamed output

Cases: `delivery-skipped-task-drops-renamed-output`. Found by a model tester of the part `delivery`.

## How it showed

`main` renames an output to a path that a skipped task then declares. The new rank 0 lacks the file, with status 0.

## Cause

The declaration ends the link in `OutputHistory`, whether or not the task runs.

## Fix

None yet: the bug is open. The link could stay hidden behind the declaration, as [the program's file
does](bug-files-skipped-output-drops-program-file.md). That was not tried.

## Test

The case.
