# Another thread or process got a stale output, or hung

Cases: `files-thread-reads-stale-output`, `clients-pool-reads-output-hang`. Found by a model tester of the part `files`.

## How it showed

A thread read the previous version of an output. A pool that the program waited for hung for ever.

## Cause

Only the issuing thread runs the event loop. Other callers took any file at the path, or waited for one while that
thread waited for them.

## Fix

Such a call asks for synchronous outputs: see bug-clients-task-misses-earlier-output.md. If no file had the path before,
the call first waits for 2 s, since a file that appears there must be the right version.

## Test

The cases, and `OutputOrderTest`.

## Cost

One recovery, and a barrier for each later output.
