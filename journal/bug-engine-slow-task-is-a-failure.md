# A task that joined a slow thread restarted the run

Cases: `engine-slow-task-is-a-failure`. Found by a model tester of the part `engine`.

## How it showed

An output task joined a helper thread for 4 s while `main` looked up the file. The run restarted with synchronous
outputs.

## Cause

The `StallDetector` took any wait in a futex for a deadlock.

## Fix

A task that joins a thread counts as blocked only if that thread is.

## Test

The case.

## Cost

None.

## Rejected and left open

Requiring that every running task is blocked brought the Python deadlocks back: the other workers poll for their turn,
so they never look blocked.

Open: a task that waits 2 s for a future, a pool or another task's `lock_library` still causes that recovery. The
results are exact.
