# Repeated tasks saw the outputs of later launches

Cases: `layer-restart-shows-tasks-later-outputs`, `layer-recovery-shows-tasks-later-outputs`.
Found by a model tester of the part `layer`.

## How it showed

After the restart for synchronous outputs, a task found files that later launches write, with status 0. Any recovery had
the same effect, but the restart made it happen without a fault.

## Cause

The absence of an output's path was journaled only if rank 0 had looked it up before the launch. A task looks later, and
on any node.

## Fix

A node whose task has looked up the path, or listed its directory, writes a note that it was absent. It does so at the
launch of the output, or at the task's call if that is later. Both precede the publication, which waits for the task.
After a recovery, a file with such a note is no original.

## Test

The case.

## Cost

One note for each such path. After a recovery, one `readlink` for each original, and a look-up of each entry that a task
lists.

## Rejected and left open

Journaling the absence of every output would grow with each path of the run.
