# A removed input of another node's task was not kept

Cases: `files-large-task-input-not-kept`, `files-input-on-other-file-system-not-kept`. Found by a model tester of the
part `files`.

## How it showed

A recovery stopped, and the input was gone.

## Cause

Only rank 0's own reads made a version required. Others were kept only by a hard link, and up to 16 MiB.

## Fix

A replaced original is required if a task of any node has opened one in its directory. After the first launch, every
other one is linked at any size, and a small one on another file system is copied unless its directory was listed.

## Test

The cases.

## Cost

A removed original keeps its space until the next checkpoint.

## Rejected and left open

Open: a large input on another file system that rank 0 removes before any task has opened a file in its directory.
