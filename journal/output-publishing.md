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
| A quorum confirms each rename, and also the new epoch's removal of temporary files | Chosen at first. A server that has seen the new epoch refuses the old one, so a temporary file that passes the check is in the new epoch's listing |

A server keeps its epoch in memory, so the fence assumes that some node common to both quorums has not just restarted
without rejoining.

## The cost of a file

A confirmation for each file cost node 0 n/2 + 1 requests, and above 63 nodes most of them needed a new connection. A
program that issues 240 tiny files in 5 groups shows it. CPU time of node 0's program for each file, in ms, from single
runs on a loaded machine (load average about 75):

| Nodes | A confirmation for each file | For each directory, above 16 nodes |
| --- | --- | --- |
| 4 | 0.66 | 1.29 |
| 16 | 1.22 | 1.54 |
| 64 | 5.55 | 1.66 |
| 200 | 13.1 | 2.26 |

| Option | Assessment |
| --- | --- |
| One confirmation for all queued files | Not built. It still costs O(nodes) for each output step |
| Counting the quorum up a tree | Not built. Node 0 is relieved, but every node is interrupted for every file |
| The staging directory that was rejected above | Chosen. The rename fails once a newer epoch has removed the directory, so one confirmation after its creation covers every file |

The objection to it stands: a killed run leaves the directory. So it is kept between batches only above 16 nodes, and is
removed when no file has used it between two checkpoints, and when the run stops, fails or ends. A program that creates a
directory for each output step still pays one confirmation for each.

Issuing and tasks did not wait in either version: with 200 nodes the 240 tasks had finished after 0.11 s, and the files
after 14.4 s and 3.2 s. The fence collective of each file runs in the background, on a tree. Issuing could block on the
128 queued groups of files, though, and a group was one file, with its own pack and six fsyncs. Files that are confirmed
while the writer is busy now join one group of up to 1 MiB. On 4 nodes that alone took the time until all were published
from 2.6-3.6 s to 1.5-2.2 s (three alternating runs, load average about 100; 2.5-3.8 s for the first version).

## What the first version got wrong

- On a full disk the task's write failed and ended the run, although other disks had space. Staging now moves to
  `/dev/shm`, and publishing waits on `ENOSPC`. A disk that fills while the task writes is still a task error.
- A restore overwrote any file that differed from the checkpoint. Usually that is a later version from the failed epoch,
  but it can be a user's edit, so the old content is now kept in the node's directory.
- The rename replaced symbolic links and special files.
