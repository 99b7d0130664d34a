# The failed disk of one node ended a run with outputs

Cases: `history-failed-disk-ends-run`. Found by a model tester of the part `history`.

## How it showed

When a node's file system returned EIO, every node exited with status 1, although a spare was ready.

## Cause

An error while staging counted as an error of the task, which is final.

## Fix

Before any error of an output, or of its task, is reported, the node writes and syncs a probe in its directory. If that
fails with EIO or EROFS, the program kills itself, and the run recovers as from any lost node.

## Test

The case.

## Cost

One fsync on the path of an error.
