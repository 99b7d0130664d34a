# A task used the program's later working directory, umask and environment

Cases: `clients-chdir-task-input`, `reports-task-sees-later-directory`. Found by a model tester of the part `clients`.

## How it showed

The program entered one directory for each ensemble member. All tasks read the last member's file. A review showed the
same for `umask` and `setenv`.

## Cause

These values belong to the process, and a launch did not capture them.

## Fix

`chdir`, `fchdir` and `umask` tell the server first, which keeps the old values by stream position (`LaunchContexts`).
It resolves a task's relative paths from them, and creates a task's files if the umask has changed. A task's child
process carries the task's position in its environment, and keeps a directory that it has entered itself. The preloaded
library keeps changed variables for `getenv` and for the programs that a task starts.

## Test

The cases, and `LaunchContextTest`, which compares what tasks see between random changes with a sequential run.

## Cost

One request for each change while tasks are unfinished.

## Rejected and left open

Waiting for the node's tasks at each change would cover more, but it must end the fragment. A library that sets a
variable when it is first loaded does so in `main` on one node and in a task on another, so the nodes would disagree on
fragment boundaries. It also deadlocks under Python's import lock. `unshare(CLONE_FS)` gives each worker its own
directory, but containers forbid it, and the issuing thread runs tasks too.

Open: Python's `os.environ` and direct reads of `environ` are global variables like any other, and the C library reads
`TZ` through an internal call. A program that is started without `reprise` has no preloaded library, so its tasks see
later files, directories and variables.
