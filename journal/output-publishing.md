# Output files: one publisher

## Problem

An output file must appear complete and once, in program order for equal paths, where users look for it, whether or not
the machines share a file system and whichever node is lost.

## Options

None but the last was built.

| Option | Assessment |
| --- | --- |
| The node that ran the task renames its file | No copying, but without a shared file system the files are scattered, and two nodes that write one path need an ordering protocol |
| Detect a shared file system and choose | Two code paths, and a wrong detection loses files |
| Publish only at checkpoints | Users would wait up to a minute for each file |
| Replicate the file like a tile, and let node 0 publish it | Chosen. One writer orders the versions with a map, and restoring a lost file is the same code |

The price is that every file is stored three more times and passes through one node.

## A paused publisher

On a shared file system, a node 0 that was paused can wake after its successor has published a later version, and rename
an old one over it. Checking the epoch before the rename leaves the window between the two. The fence is in the file
system instead: the publisher creates its temporary file, then has a quorum of all nodes confirm the epoch, then renames; a
new publisher removes older epochs' temporary files before it first writes to a directory. A test pauses the publisher at
each of its disk operations in turn, and fails if either half is removed.

The first version asked only four members, so four nodes that paused and resumed together confirmed the old epoch to each
other. Removing temporary files does not stop a publisher that creates its file afterwards.
`PausedMinorityOfAnOldEpochChangesNothing` reproduces that on 9 nodes.

| Option | Assessment |
| --- | --- |
| A marker file of the newest epoch in each output directory | Not built. It must outlive the run, in the user's directory |
| A staging directory for each epoch, confirmed once and removed by the next epoch | Not built. One check for many files, but a run that fails leaves the directory behind |
| A quorum confirms each rename, and also the new epoch's removal of temporary files | Chosen. A server that has seen the new epoch refuses the old one, so a temporary file that passes the check is in the new epoch's listing |

Each file now costs n/2 + 1 parallel requests on the publishing thread. A channel keeps 32 idle connections, so above 63
nodes most of them reconnect. That cost has not been measured. A server keeps its epoch in memory, so the fence assumes
that some node common to both quorums has not just restarted without rejoining.

## What the first version got wrong

- On a full disk the task's write failed and ended the run, although other disks had space. Staging now moves to
  `/dev/shm`, and publishing waits on `ENOSPC`. A disk that fills while the task writes is still a task error.
- A restore overwrote any file that differed from the checkpoint. Usually that is a later version from the failed epoch,
  but it can be a user's edit, so the old content is now kept in the node's directory.
- The rename replaced symbolic links and special files.
