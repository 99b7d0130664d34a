# A descriptor that tasks keep open does not show later writes (open)

Cases: `layer-task-descriptor-stays-stale`. Found by a model tester of the part `layer`.

## How it showed

The first task opened a file of `main` and stored the descriptor in a global. Later tasks read the first content, with
status 0. In 0.4.0 they read the present one, which is right if `main` waits for each launch.

## Cause

A task gets a snapshot of the file, which belongs to its launch. This is a regression of the fix of
clients-task-sees-later-write.

## Fix

None yet. The fix stays, because the bug that it removes needs neither a global nor a kept descriptor.

## Rejected and left open

Updating the snapshot in place would change it under the earlier tasks that still read it. The next attempt should
reopen such a descriptor at a later task's first read.
