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

## Taking the bytes off node 0

On 800 machines a snapshot of 1.6 GB took 45 to 80 s to pass through node 0, and checkpoints waited behind it. On one
machine, 40 snapshots added 18 s to a run, and 3.8 GB of output left 11.5 GB of copies. So the two options that the first
table rejects had to be built after all.

### Who renames

| Option | Assessment |
| --- | --- |
| The coordinator grants each rename to its writer | Not built. A grant, a rename and an acknowledgement for each file, and the next version of a path waits for all three |
| The writer stages and syncs beside the final path, and node 0 renames | Chosen for shared file systems. No byte moves, the order of versions is still one map, and the fence is unchanged. Renames into one directory take turns in the file server anyway, and a store is one rename |
| The writer of a later version renames the staged older ones away | Chosen for `local`, where node 0 cannot rename. A version is confirmed only after all earlier tasks have finished, so the older files are already there. It needs no message |

Any node may now create the epoch's temporary directory, so its existence no longer proves that a quorum confirmed it. A
marker inside it does. A removed store first loses its name, and node 0 counts a store's files before the rename: otherwise
an old epoch could publish a store that a new one was half-way through deleting.

Reports go up the checkpoint tree, and inner nodes hold them for 200 ms. Direct reports would have been 512 connections to
node 0 for each snapshot.

### Detection

"A wrong detection loses files" was the objection. A node creates a directory with a random name and asks two other
machines, and then node 0. Node 0 alone is no witness, since it shares its own disk with itself. Every doubt gives copies.
The first version took an unreachable witness for a no; the simulator (seed 2113 of the `output` schedule) then had one cut-off
spare hide the shared file system.

### When copies are released

| Option | Assessment |
| --- | --- |
| After a commit records the delivery | Used where the directory is shared. Elsewhere, the loss of rank 0's machine would lose all earlier files: the mutation `output-early-release` fails at the fourth seed |
| When the run has succeeded, or the user has removed the file | Chosen for rank 0's own disk. The price is three copies during the run |
| In the final checkpoint | Not built. A disk lost between that commit and the exit would give status 0 without the files |

A missing file is either removed by the user or lost with a disk. A token and a counter in the node's directory tell these
apart, also for a rolled-back disk. At first a delivered store was trusted if it existed; the simulator's corrupt disks (seed
1386) showed that files were compared and stores were not.

The manifest used to list every output pack, and every node reads it at every checkpoint. The main job would reach 100,000
packs. The list is now in segments, of which a checkpoint rewrites, and a server reads, only the changed ones.

### Figures

Single runs. One machine: 8 cores, 4 nodes, `coastal --refine 4 --steps 1000`, while other work used the same disk. Separate
machines: 64 one-core VMs and 3 spares on a tunnelled network, `coastal --refine 4 --tiles 320 --steps 1600`, which gives a
node 33,000 triangles against the main job's 42,000.

| Case | Without output | With output |
| --- | --- | --- |
| One machine, 40 snapshots, 3.9 GB; `dd` with an fsync takes 8.3 s | 18.7 s | 19.9 s, and no copy |
| 64 machines, a snapshot every 500 steps, `local` | 87.2 steps/s; 21.0 s | 86.2 steps/s; 21.6 s |
| The same, `coordinator` | | 85.0 steps/s; 25.4 s |

With a snapshot every 100 steps, one machine losing power and another destroyed, `reprise collect` restored 1 GB in 21 s, 5 of
them waiting for those two. Every file equalled that of the sequential run.
