# With `local` and little free space, a successful run published nothing

Cases: `files-local-outputs-never-published`. Found by a model tester of the part `files`.

## How it showed

With 200 MB free, the previous job's result stayed at the path, with status 0.

## Cause

Below 256 MiB, a file was staged in the node's directory or in `/dev/shm`, and nothing delivers from there under
`local`.

## Fix

When the task returns, the size is known. The file then moves beside its final path, and the task waits only if it does
not fit. The parts of a store are staged there at once.

## Test

The case.

## Cost

With `local`, a full disk delays the task, and so the checkpoints.

## Other attempts, and what remains

Copying in the writer's thread would not block the task, but the nodes of one machine order their versions on the
premise that all earlier ones are already staged.
