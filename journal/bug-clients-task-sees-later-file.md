# A task found a file that the program created after its launch

Cases: `clients-task-sees-later-file`, `reports-task-sees-later-file`. Found by a model tester of the part `clients`.

## How it showed

Tasks that used a file if it existed found it on days on which it did not, with status 0.

## Cause

`keep_for_tasks` recorded no state for an absent file, and listings ignored the recorded states.

## Fix

Every change of an entry records the previous state while tasks are unfinished: absence, directories, and the outputs
that a launch replaces. Look-ups and listings of tasks use them. The states are indexed by path, and released at each
request of the issuing thread.

## Test

The cases, and `LaunchContextTest`, which compares what tasks see between random changes with a sequential run.

## Cost

Memory in proportion to the changes within the window.

## Rejected and left open

The first draft would have hidden a directory from a task that had just created it itself. A task's own creation
therefore ends the recorded absence.
