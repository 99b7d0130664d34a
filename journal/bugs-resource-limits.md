# Memory, descriptors or time grew without a bound

A structure grew with the length of the run, or exceeded a limit of the process.

## Node 0's memory grows while a point count changes

Case: dataflow-balancer-grows-with-point-counts. Found by a model tester of the part `dataflow`.

**Symptom.** 12 MiB for each 800 steps, for an index launch without accesses.

**Cause.** Each point count is a tile count of its own. None got enough samples, so the merged window kept them all. The load model would have kept them too.

**Fix.** A window keeps the 16 tile counts with the most work, and the rest counts as overhead of its nodes. The model starts again once it has seen more than 32. A tile count of
`launch_at` above the limit of partitions is never balanced, since a tile map would need up to 16 GiB for it.

**Test.** The case. **Cost.** Further tile counts keep their homes.

**Open.** The tile map keeps 4 bytes for each tile of every tile count that has ever had a move.

## A progress line overflowed the commit record

Cases: faults-progress-line-overflows-commit-record, stress-progress-line-checkpoints. Found by model testers of the parts
`faults` and `stress`.

**Symptom.** With a line that ends in a carriage return, etcd refused the 96th kept checkpoint for good.

**Cause.** The record held up to 16 KiB of unterminated text for each retained checkpoint.

**Fix.** It holds at most 128 KiB in all, newest first. Reports to node 0 are now sent in pieces, and a repair reports only the
packs that have moved: by reading, they could exceed a frame with many kept checkpoints.

**Tests.** The cases, and `AReportMayExceedOneFrame`.

**Cost.** After a resume from an older checkpoint beyond that budget, the output lacks the beginning of the line that was
unterminated there.

**Rejected.** Storing only lengths of one common line does not bound the record if the program prints 16 KiB between checkpoints.

## Outputs that the program has renamed keep their disk space after the user removes them, and a recovery recreates them

- Cases: files-renamed-outputs-stay-pinned
- Finder: a model tester of the part `files`
- Trigger: one machine. Tasks write `day_N.bin.part`, and `main` renames each. The user removes the 15 files; two checkpoints
  later, a program is killed. In the control, tasks write the final names.
- Expected: the space is free, and the files stay removed.
- Got: all 15 MiB stay in `file-versions/`, which grows with every such output, and all 15 files are recreated.
- Cause, as the tester read it: a renamed version is hard-linked into the journal without an expiry
  (src/files/server/view_editor.cpp:94), and :356-357 links it back at every installation.
- Fix: after each checkpoint, rank 0 examines 256 renamed outputs in rotation. If the path is missing and the journal
  has the only link, the content expires at the position of the rename. An installation skips a released version.
- Cost: up to 256 calls of `lstat` for each checkpoint.
- What remains: an output that the program has read or linked stays, and so does one that is removed after the run.

## Known bug 3.2: each output version that rank 0 looks up stays in every checkpoint

- Cases: known-3.2-look-ups-grow-checkpoints
- Finder: a model tester of the part `known`
- Trigger: loop state; each step rewrites `status.txt` and calls `file_size` on it. The final checkpoints of 100 and 3,100 steps
  are compared. The control makes no look-up.
- Expected: a growth of at most 20,000 bytes (the control: 45).
- Got: 216,000 bytes: 24 bytes for each step in each of three copies, written again at every checkpoint.
- Cause, as the tester read it: nothing erases from `WriterRecords::outputs` (src/files/server/input_records.cpp:195), and :216
  encodes all of it.
- No bound exists. A loop that uses a file allows no jump, so every fast-forward makes all these calls again, and `main` may compute anything from their results. After the loss of rank 0's machine, the
  versions and the journal are gone, and no task runs in a fast-forward. So the checkpoint must hold the size of each of N versions, which may be arbitrary: N times its entropy, as the log does for N waits.
- Rejected by reading: runs of equal attributes would pass the case, whose sizes are nearly constant. They must drop the modification times, which a task may set, and must not cover a version
  that is first looked up after a rename. That is a new format for 24 bytes, where a logged wait has as many.

## No run can checkpoint under ulimit -v of 8 GiB

Case: stress-address-space-limit. Found by a model tester of the part `stress`.

**Symptom.** "cannot use etcd: cannot allocate memory" at the first checkpoint.

**Cause.** Without a quota, etcd maps 10 GiB.

**Fix.** The members get their default quota of 2 GiB explicitly, or an eighth of the limit if that is less.

**Test.** The case. **Cost.** Under a limit below 16 GiB, etcd has less space for revisions.

## A checkpoint uses up the program's descriptors

Case: stress-checkpoint-descriptors. Found by a model tester of the part `stress`.

**Symptom.** "Too many open files" with 1.2 GiB of changed tiles and a limit of 256.

**Cause.** Each pack kept two descriptors until its replication, which starts after all snapshots.

**Fix.** Once such packs hold a quarter of the limit, a full pack is closed, and opened again for its replication. It is then verified after its fsync, because the kernel
need not report a write-back that failed while the file was closed.

**Rejected.** Closing every pack: an open one survives the removal of its directory. Waiting for replication would block snapshots on the network.

**Test.** The case. **Cost.** One more read of each closed pack.

**Open.** Rank 0 still needs about 2.5 descriptors for each node.

## A local run crashed under a limit on the size of files

Case: stress-file-size-limit. From a lead of a model tester of the part `stress`.

**Symptom.** 12 nodes under `ulimit -f` of 12 MiB received SIGXFSZ three times, and the run failed.

**Cause.** A node's shared-memory inbox is a sparse memory file of 1 MiB for each node, and the limit applies to it.

**Fix.** A node whose inbox would exceed the limit uses TCP.

**Test.** The case. **Cost.** None for runs that worked.

## Large futures made a checkpoint unreadable, and multiply a node's memory

Cases: stress-large-futures-multiply-memory, core-large-futures-gather-on-node-0. From a lead of a model tester of the part `stress`.

**Symptom.** With five live futures of 850 MiB, a checkpoint was acknowledged, and `--resume` failed with a MessagePack parse error. The peak memory was 21 GiB.

**Cause.** The metadata held all values as one MessagePack binary, whose length has 32 bits. The encoder writes a larger one without a length, and reports nothing.

**Fix.** The values of futures and of the loop state follow the document as an appendix once they exceed 16 MiB. Any other member of 4 GiB is an error before the checkpoint is written.
The same run now resumes with the right sum.

**Test.** `LargeValues.FollowTheMessagePackDocumentOfACheckpoint`. The run itself needs too much memory for the suite.

**Cost.** Reprise 0.4.0 cannot read a checkpoint that has an appendix.

**The copies.** Node 0 needed five times the size of the live futures, since each step from the collective to the encoded metadata made a copy. All steps now edit one buffer.
With 200 MiB of futures, the peak rises from 253 to 416 MiB.

**The gather.** That one copy had the futures of all nodes. A node whose values hold at least 1 MiB now writes them to its own packs, and reports the blocks, which node 0 puts before its own
in the manifest's `metadata`. So a restore still gets them through the relay tree, and the manifest has no new member. With 256 MiB on 4 nodes, node 0 rises from 116 to 183 MiB.
core-large-futures-resume resumes such a checkpoint on another node count.

**Cost.** Earlier versions cannot read such a checkpoint. Each node still makes one copy of its own values, and a restore gives every node every value.

**Rejected.** Saving them as tiles: all nodes would read them from three holders.

## A long exception message kills the agents in turn

Case: stress-long-exception-message. Found by a model tester of the part `stress`.

**Symptom.** A message of 5 MB ended the run with "the agent of node 2 failed 8 times in a row".

**Cause.** The agents pass the message on in one frame, which holds at most 4 MiB.

**Fix.** The program sends its agent the first 64 KiB, which name the task, and the full size.

**Test.** The case. **Cost.** The rest is only in standard error and `program.log`.

## A low limit on open files hangs the run

Case: stress-low-descriptor-limit. Found by a model tester of the part `stress`.

**Symptom.** With a hard `ulimit -n` below 214, `reprise run` printed nothing and never ended.

**Cause.** A new child moved its descriptors to numbers from 210 on, and ignored the failure. The agent then read the launcher's own standard input.

**Fix.** No fixed number is left, since the program [receives its link](bugs-wrapper-scripts.md#a-script-that-uses-descriptor-200-ends-the-run) through a socket. The parent duplicates the descriptors
before the `fork`, and reports a failure.

**Test.** The case. **Cost.** None.

## Continuing N files that the program has read takes quadratic time

- Cases: stress-many-continued-files
- Finder: a model tester of the part `stress`
- Trigger: `main` reads each station's file, opens it for appending, and keeps it open.
- Expected: time in proportion to the files.
- Got: 74 s for 2,400 files against 2.2 s for 300, on every node and in every recovery. With 3,000 files on 3 nodes, a 3 s program
  did not end within 60 s.
- Cause, as the tester read it: each replacement makes the process call `find_replacement`, which lists and stats all its
  descriptors (src/files/server/copied_files.cpp:138-140).
- Fix: the process finds the descriptors of a replaced file in its own table, with no system call. The table now also has inherited and
  received descriptors, and those of `freopen`. The server lists descriptors only for a process that is over four replacements behind.

## Every node's agent keeps up to 1 KB for each output path of the whole run

- Cases: stress-output-count-growth
- Finder: a model tester of the part `stress`
- Trigger: an index launch with `output/step-N/tile-{}.txt`, and any file operation of `main` (here a log). The script skips the
  tasks by a predicate.
- Expected: memory that does not depend on the outputs so far, least of all those of other nodes or of skipped tasks.
- Got: 188 MiB for 180,000 paths on rank 1; about 580 bytes for each path with tasks that write their files. One file for each of
  800 tiles in 2,000 dumps would need about 1 GB on every node.
- Cause, as the tester read it: src/files/server/task_outputs.cpp:101-140 adds each point's path to `usages` and `changes` on
  every node, and nothing erases them.
- Fix: a process without rank 0 adds only the first point, which creates the directories. `DeferredOutputs` has the others under the text before `{}`, and adds them when a
  resolution or a listing reaches one, when an output replaces a directory above them, or when the process gets rank 0. Rank 1 of the case grows by 9 bytes for each path.
- Tests: the case, and `OutputOrderTest.EveryNodeFindsTheLaterPointsOfAnIndexLaunch` and `ATaskDoesNotListThePointsOfALaterLaunch` for the late addition.
- Cost: none. One `lstat` for each point replaces its resolution, since the program could use the target of a link without the point's path.
- Rejected by reading: deferring on rank 0, whose publications, checkpoints and installation all iterate over the entries. Selecting the launches by the path of a request
  misses symbolic links. Erasing entries later is impossible, since a lagging node must tell an output from an original.
- What remains: rank 0; `{}` in a directory's name or after a recurring prefix; and programs with forcing, since a watch compares every changed path, also through links.

## Checkpoint storage grew with the square of the number of kept checkpoints

Case: stress-quadratic-manifests. Found by a model tester of the part `stress`.

**Symptom.** Six times the checkpoints took 32 times the space.

**Cause.** Each manifest lists all kept checkpoints, and each kept checkpoint kept its manifest.

**Fix.** Above four retained checkpoints, node 0 also writes the manifest without them, and only that is kept. The factor is now
5.8.

**Tests.** The case, and `EachOneResumesAfterARecoveryAlthoughItsFullManifestIsDeleted`.

**Cost.** One more pack for each such checkpoint, and an optional member of the manifest.

**Limit.** The newest manifest is still written whole: by calculation about 40 MB for 1,000 checkpoints on 800 nodes. That size
was not run.

## Listing a directory that the program consumes needed quadratic space

Case: `stress-repeated-listing-growth`. Found by a model tester of the part `stress`.

A program listed 2,500 inputs and removed one in each step. The agent grew to 774 MiB, because the journal got the whole
listing whenever it differed from the last one.

A repeat makes the program's own removals again, so a listing that differs only by those gets no entry. The agent of the
case now has 14 MiB. The fix costs nothing.

## Each agent grows by 2 KB for every file that `main` has created and removed again

- Cases: stress-rotated-files-growth
- Finder: a model tester of the part `stress`
- Trigger: `main` writes `restart-STEP` in each step, and removes the one of three steps before. Only three files ever exist.
- Expected: constant memory.
- Got: 49 MiB in 25,000 steps on every node, or 400 MB at 200,000 steps; the run directory gains about 200 bytes for each.
- Cause, as the tester read it: src/files/server/view_editor.cpp:124 forgets a removed path only if it was created with O_EXCL.
  `changes`, `usages` and the journal's `versions_` keep all others.
- Fix: such a file is forgotten like a temporary one, if it has replaced no original and no code has looked the path up before. A run of 76,800 steps stayed at 10.5 MB from step 30,000 on. The journal is now also read in batches.
- Exceptions: a real file that an earlier writer has left must still be removed, and the names at the position of an abandoned one still identify that.
- Rejected: forgetting at once. A recurring name such as `restart.tmp` would then add two entries to the journal at each use. The last 256 to 512 removals stay.
- Tests: the case, and `OutputOrderTest.ARecoveryRepeatsTheRemovalOfThousandsOfFiles`.
- Cost: the forgotten names fill the Bloom filter of temporary names, so rank 0 then records the absence of an original at most new output paths, with an fsync.
- What remains: the journal's file, and a name that the program tests for, whose answer a repeat needs.
