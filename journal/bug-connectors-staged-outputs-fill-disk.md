# Staged versions of one output filled the disk, and the run hung

Cases: `connectors-staged-outputs-fill-disk`. Found by a model tester of the part `connectors`.

## How it showed

Behind one slow task, 47 versions of a restart file were staged. The run then waited for space that only their
confirmation could free.

## Cause

The limit of 256 MiB counted only confirmed files.

## Fix

Issuing blocks while too many launches with outputs are unconfirmed: 8 at first, and then as many as make 256 MiB at the
largest size so far, from 2 to 32.

## Test

The case.

## Cost

A burst of more than 32 launches with outputs waits for the earlier tasks. An index launch counts once.

## Other attempts, and what remains

Blocking the tasks by the staged bytes would be exact, but a blocked task may occupy the worker that an earlier one
needs. The sizes are estimates, so 32 files that are far larger than all earlier ones can still fill a disk.
