# A task executed a later version of a program

Cases: `layer-task-executes-later-program`. Found by a model tester of the part `layer`.

## How it showed

`main` overwrote an executable in each step, and all tasks ran the last one.

## Cause

The fix of clients-task-sees-later-write replaced the copy at `O_TRUNC` by records that only `open` and `stat` applied.

## Fix

`exec` and `dlopen` get a copy of the snapshot if the file has changed since the launch.

## Test

The case.

## Cost

That copy. It has no sibling files for `$ORIGIN`.
