# Files outside tasks

## Problem

Every node, spare and recovery runs `main`. In 0.3.0, three nodes appended 450 rows instead of 150, a spare zeroed part of a
log and of a NetCDF history, a recovery saved `time 7200` instead of 3600, and an edited parameter file changed the sum. All
ended with status 0. `SetupGuard` and `OutputLinks` put back removed outputs afterwards, and only during the set-up.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| overlayfs or FUSE in a user namespace | Clusters disable them |
| ptrace or seccomp notification | Also stops the runtime's own calls, and conflicts with debuggers |
| Save the written files in checkpoints | Their cost would grow with the history file. A fast-forward regenerates the files anyway |
| A preloaded library that holds the whole view | Children must share that view, and the code must be safe after `vfork` and in signal handlers |
| **A thin preloaded library, and a server thread in the agent** | The server is ordinary C++, knows the role, and outlives the program. A path call costs a round trip |

## Design

A process's view is the originals, plus its own changes, plus the outputs of its launches so far. Only the originals cannot
be regenerated, so rank 0 writes each to a journal before it changes the real file. A reader looks at the real file first
and at the journal second, so it needs no lock.

- **The journal is one file that exists before any look-up.** The guard polled for names, which NFS caches as absent for 30
  to 60 s. Opening an existing file revalidates it. This is by nfs(5); it was not tested on NFS.
- **It is found through the working directory,** since nodes may share that but not the run directory.
- **Fencing.** A new writer gives every file a new inode, so a paused one writes to unlinked files. Renames and removals pass
  through a directory that the next epoch deletes.
- **Deferred descriptors.** Fortran opens inputs with `O_RDWR`. Copying at the open would copy a forcing file on every node, so
  the descriptor is read-only until a write fails with `EBADF`.
- **Tasks are not drained before a change.** That would end a fragment, and a file call that depends on the clock would then
  make the nodes diverge. The server keeps the earlier content for tasks with an earlier position.
- **Waiting for an output takes no stream position,** for the same reason, and so that old checkpoints match. The collective
  that confirms outputs counts their tasks, since a predicate may skip some.
- **Look-ups are not compared between machines.** After a first job, only the coordinator's disk has the old log.

## What the random test found

`tests/promises/file_program.cpp` passed its first seed with faults, and failed 5 of the next 12.

| Wrong guess | Symptom | Fix |
| --- | --- | --- |
| A hard link keeps a version invisibly | `gzip` refuses a file with two links (a directed test) | An output that the program reads is kept as a copy |
| `stat` needs only the right attributes | `cp` compares the inode with that of `open` | A placeholder is filled in place |
| A request can be retried at any point | A directory was half moved | The whole tree is resolved first |
| Only rank 0's order matters | A node that was ahead staged an output below a file that rank 0 had yet to remove | It waits for rank 0's position in the journal |
| Repeating a removal is harmless | A resume deleted the user's new file of the same name (a directed test) | Only the same original is removed again |
| A delivered output that is missing at a checkpoint was removed by the user | The program had removed it after that position, and the next coordinator lacked it | Its copies are released one checkpoint later |
| `--sequential` without interposition is the oracle | It publishes outputs in the background | The oracle runs without `reprise`, and waits before each operation |

## What ordinary programs found

An independent check ran 32 small programs in C, C++, Fortran and Python with common libraries and shell tools. Each ran
with a spare, with crashes and with `--resume`, and was compared with a run without `reprise`. 13 failed, 11 of them with no
fault at all. The random test had missed these, since it uses no library that depends on an inode or a lock.

| Wrong guess | Symptom | Fix |
| --- | --- | --- |
| A listed name that is not in the journal is an original | `remove_all` failed in 3 of 4 runs: rank 0 had just removed an exclusively created file and its entry | The names are resolved if the journal has changed |
| Nobody notices that a deferred descriptor changes its inode | SQLite refused to write to an existing database. Fortran's `inquire` did not find an open unit, with status 0 | The process's `stat` calls exchange the two identities, for up to 1,024 files |
| The writer's descriptor is the only one | A reader that was opened earlier missed appended rows, with status 0 | The process's readers move to the copy |
| `flock` fails on a read-only descriptor | It does only on NFS, so the nodes competed for the original's lock | An exclusive lock makes the copy first |
| A private copy can be executed under any name | `dirname $0` was wrong. `execvp` missed a generated script, and `chmod +x` had no effect on other nodes | The library searches `PATH` and starts the interpreter itself |
| Every descriptor of an installed copy must be reopened | A generated library lost its lease, and the run restarted 25 times | Those with a lease stay |
| A writer's hidden file exists too briefly to matter | A kill left `.reprise-new-*` in an output directory | The next writer removes it |
| Every listing goes through `readdir` | `readdir_r` listed the empty proxy | It is interposed |

Edits between two invocations found a loss. An input that the program appends to, or opens with `fopen(path, "r+")` or
`np.memmap`, counts as written, so `--resume` regenerated it over the user's edit, with status 0. The writer now records the
hashes of such files when its program ends, and a resume refuses a difference. A killed agent records none, and its last writes
cannot be told from an edit.

Four programs failed until the changes of the next section: two write through one of several hard links, and two read back a
mode or a time.

## Existing files

Replacing a file by a copy at the first write left other hard links, mappings and other processes' descriptors with the old
content, with status 0.

| Option | Verdict |
| --- | --- |
| Always write in place, after a copy to the journal | Reads are native, so a slower node or a task that has the inode open would read the new bytes. After a recovery, the other links would stay with the fenced inode |
| Let readers hold a lock, and wait for them | It conflicts with the locks of SQLite and HDF5, and a follower may hold it until the next checkpoint |
| Give every reader a snapshot | A copy of each input on each node |
| Refuse files with several links | Stops every case that `cp -al` has cloned |
| **In place if nobody can be reading. Otherwise a copy, which is written back at the end** | No program ever has a shared inode open for writing, so fencing holds |

All nodes make the same calls, so rank 0 knows whether any node's `main` has the inode open. Tasks leave one note for each
directory in the journal. `stat` returns the attributes that the server saw, since the file may grow before the caller looks.
Fortran's default `OPEN` is a reader, so its log still gets a copy.

A `chmod` as a copy on write was rejected, since a resume would then regenerate a script over the user's edit. The other
nodes change a placeholder, and the journal has the first mode and time.

## Edits of regenerated files

| Evidence that a file is the failed writer's own | Verdict |
| --- | --- |
| Its hash when the program ends | Absent after a kill, and includes edits during the run |
| Its time, against the program's last `open` | Needs a tolerance, and says nothing about an open file |
| inotify's close events | They name no process, and miss other NFS clients |
| **None: keep it unless the regenerated or the final file starts with it** | Loses nothing. A log with times, or a NetCDF history whose record count had grown, leaves one copy for each recovery |

## Separate disks

- An append cannot count as a read, since only the coordinator has the last job's log, and Fortran opens a log without
  `O_TRUNC`. The checkpoint has a hash of the original's end, and whether rank 0's file still has it.
- A second journal in a shared directory would be found by a name that NFS caches as absent. Rank 0 leaves only a marker there,
  and a file that has changed since is refused.
- The catalog of outputs keeps one version for each path, so only the last of several renamed ones can be restored. The new
  rank 0 would have given that content to all of them.

Links and modes in the random program, with one early kill in each of about 450 short runs, found the first four of these faults.

| Wrong guess | Symptom |
| --- | --- |
| Only `readdir` observes a directory | A repeated `mv out old` also moved the failed epoch's later outputs, with status 0 |
| An output may replace whatever the failed epoch has left | It inherited a later mode. A half-removed store stopped the run |
| Missing directories can simply be created | The failed epoch had replaced one by a file |
| A rename always removes its source | Not between two links of one file |
| A removed temporary file can be forgotten | An output may take its name, and the repeat gets `EEXIST` |
| A new rank 0 has not waited for outputs yet | Any child of its fast-forward had, so it did not wait for their restoration |

## Between checkpoints on separate disks

Two wrong results had status 0. A log that only rank 0's machine had lost its earlier rows if that machine failed before a
checkpoint recorded the append. And `stat` gave other ranks the size 0 for an output, which a global variable carried into a task.

| Option | Verdict |
| --- | --- |
| Stop at every unrecorded append after rank 0 has moved | Also stops the usual run, whose log is new |
| Stop at every `stat` of an output | Also stops `if exists(old): remove(old)` |
| Store what rank 0 has seen in etcd | A file call would wait for its quorum, and a newly founded cluster has no data |
| Send it through the runtime | A child, or code before the `Runtime`, cannot |
| **The agents pass it down their tree** | One message type serves both faults. Other ranks wait for an output's attributes as they wait for a shared journal |

Rank 0 does not wait for an acknowledgement. A failure during the delivery ends like one just before the `open`, which no message
can cover. Fortran overwrites a file without `O_TRUNC`, so rank 0 withdraws the note of an overwritten original within a second.

About 40 runs of the random program then found four more faults.

| Wrong guess | Symptom |
| --- | --- |
| Only the installation must ignore a fast-forward's waits for outputs | A new rank 0 did not find an output that was still being restored |
| A listed regular file needs no look-up | A fast-forward listed a restored output that the checkpoint records as absent, and `remove_all` failed |
| An original that the journal has under one hard link needs no entry for another | A former coordinator installed a file over the other link, and the next resume refused it as a changed input |
| An output need not create a directory that the machine has | The fast-forward hid that directory, which the checkpoint records as absent, and the output with it |

## Stores on separate disks

Other ranks and repeats listed a saved store as empty, with status 0.

| Option | Verdict |
| --- | --- |
| Stop at the listing | Also stops `rm -r` and `mv` |
| Stop at the next checkpoint unless the store is gone | The result of `remove_all`, or a count before the removal, stays wrong |
| Record every member with its attributes | Each checkpoint would grow by all chunks of every removed store |
| **Send the members of each used directory as notes, and record each distinct list of names once** | Successive stores share their lists. Only a `stat` adds a member's attributes to the checkpoint |

Rank 0 drops the note of an output once a checkpoint after its last use is acknowledged, since every rank has then made that
call. A child or another thread may be later, so its notes stay for 10 more minutes. The removal passes down the tree in order
with the notes: if each agent decided alone, rank 0 could skip a note as a repeat that another agent has dropped. The notes
of appended files stay, since a new rank 0 reads them.

One wrong result with status 0 remains. After a jump by loop state, the outputs of the skipped iterations count as originals,
so a rank on another disk finds them absent: `remove_all` of a directory in such a store returned 0 there. The file server does
not know their paths. Forbidding the jump, or comparing all look-ups between machines, would affect programs that never look at
an output. The checkpoint's catalog of outputs has the paths, and the runtime could pass them to the server at the jump.

## Tasks that write to the program's streams

Their lines went to the private copies of other ranks than 0, with status 0. The sequential result would need every write to
wait for all earlier tasks, so the run stops instead.

| Option | Verdict |
| --- | --- |
| Compare the nodes' copies | Refuses a log that holds times |
| Compare offsets, or flush, around each task | Blames a task for a concurrent write of `main`, and costs every task |
| Exempt rank 0 | A recovery loses those lines. Refusing the recovery would stop a run hours after the first write could have |
| **Interpose the output functions of C, libstdc++, libgfortran and Python** | One request at a task's first write to each descriptor, and only after the program has opened a file for writing |

## Cost

Single runs on a machine with a load of 40 on 32 cores, so only their order of magnitude counts.

| Each step | 0.3.0, 1 node | Now, 2 nodes |
| --- | --- | --- |
| Appends a row to a reopened file; the four quarters of 200,000 steps | 8, 9, 10, 9 µs | 98, 84, 120, 88 µs |
| Writes a file and renames it over the last, with tasks in flight | 0.5 ms | 3.6 ms |

Two later changes, each in three runs on 2 nodes at a load of about 50:

| Change | Before | After | 0.3.0, 1 node |
| --- | --- | --- | --- |
| A process reopens a file for appending without a request, until it makes another kind of request or 200 ms have passed | 86 to 184 µs | 13 µs | 8 to 9 µs |
| Unfinished tasks get a link to a replaced file, and nothing of a file that is newer than their launch. Creating the two copies had dominated the profile | 2.2 to 3.2 ms | 0.7 to 0.9 ms | 0.4 to 1.0 ms |

A run of four steps on 200 local nodes took 2.3 and 2.2 s with an input of 2 bytes, and 2.1 and 2.8 s with a sparse one of 100 GB.

A program that makes no path call and has no output pays one store for each task, and sends no request at a checkpoint.
Each checkpoint holds all input records, about
70 bytes and the path for each file, so a run that reads 100,000 files would need them in the wait log instead.
