# The run failed when the program updated a file that a task was to read

Cases: `clients-task-input-updated-refused`, `reports-task-read-refused`. Found by a model tester of the part `clients`.

## How it showed

With a file above 64 KiB, the run ended with "a task reads a version that the run has replaced and not kept", depending
on timing.

## Cause

`keep_for_tasks` copied a file that no task had read yet only up to 64 KiB for an update, and 64 MiB for a replacement.

## Fix

The program's own files have no limit: see bug-clients-task-sees-later-write.md. A removed original is kept by a hard
link, at any size.

## Test

The cases, and `LaunchContextTest`, which compares what tasks see between random changes with a sequential run.

## Cost

See that entry.

## Rejected and left open

An original above 64 MiB that nothing has read yet, and that the program overwrites or removes from another file system
than the node directory's, is still not copied. Every node would copy a whole output directory that the program clears.
A task that then reads it stops the run.
