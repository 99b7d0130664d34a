# A skipped task's output path made a new rank 0 lose the program's file

Cases: `files-skipped-output-drops-program-file`. Found by a model tester of the part `files`.

## How it showed

`main` wrote `verdict.txt`, and a predicated task that never ran declared that path. After the loss of rank 0, no
machine had the file.

## Cause

The declaration replaced the view's entry and deleted the private copy. The view does not learn whether a task runs.

## Fix

On separate disks, the private copy stays behind the declaration. Rank 0 adds a record without content to the catalog,
which any real version of the path supersedes. A new rank 0 installs its copy if that record is still the last one.

## Test

The case, and `ANewCoordinatorInstallsTheProgramsFileOnlyIfAllItsTasksWereSkipped`.

## Cost

Each node keeps its copy of a program's file that a launch has replaced.

## Other attempts, and what remains

Installing the copy whenever the catalog has no version would be wrong for an output that the user has removed, that is
on a shared file system, or whose copies a success has released. A renamed output behind a skipped declaration is not
covered.
