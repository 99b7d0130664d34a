# A full disk truncated a private copy unnoticed

Cases: `files-full-disk-truncates-private-copy`, `stress-transient-full-disk`. Found by a model tester of the part
`files`.

## How it showed

Tasks computed from a truncated table, and a recovery installed a truncated restart file, both with status 0.

## Cause

Writes to private copies are native. Only a fast-forward sampled the free space, once a second, and never saw a quota.
The server also passed its own failures to the program as the result of the call, and ignored the result of the
journal's `fsync`.

## Fix

The wrappers of descriptors and C streams report a failed or short write, and the server stops the run with the file's
name if it is a private copy. `fclose` and `exit` flush through those wrappers. A lack of space, memory or descriptors
in the server and an I/O error stop the run too. After a failed `fsync` of the journal, the agent passes on no further
commit of that program.

## Test

The cases, and `AFailedWriteToAPrivateCopyStopsTheRun`.

## Cost

A run on one machine stops, and can be resumed. On several, [the node is replaced](bug-traces-full-disk-ends-wrapped-recovery.md).

## Rejected and left open

The sampling stays, for writes that no wrapper sees. The failed `fsync` has no test: it needs an injected fault in the
agent.
