# A copy or a link changed the attributes that the program sees

Modes, times, link counts and inode numbers differed from those of the plain run.

## Outputs with short names got each other's attributes

Case: archives-output-keys-collide. Found by a model tester of the part `archives`.

**Symptom.** On separate disks, a look-up of `ts1` on another node or in a fast-forward got the size of `ts0`, and the run stopped as diverged.

**Cause.** An output's key was XXH3 of its path, with the version as the seed. XXH3 XORs the seed into a short input, so such pairs collide.

**Fix.** The key is the hash of the version and the path. A look-up that misses tries the former key, which older checkpoints and journals have.

**Cost.** New keys in checkpoints. The records that an older version has stored can still collide.

**Test.** The case first used names of two bytes, whose former keys do not collide, so it passed without the fix. It now uses three.

## The mode that a task set was ignored if it equalled the default mode

Cases: files-explicit-default-mode-ignored, files-explicit-default-mode-not-delivered. Found by a model tester of the part `files`.

**Symptom.** With umask 022, a task set mode 644, but its output kept the mode 666 of the file that it replaced.

**Cause.** The staged file does not show whether its mode was set.

**Fix.** The file server notes a task's `chmod` or `fchmod`, and the staged file gets a marker once the task has returned.
The OutputRecord carries it to the delivery and to `collect`.

**Failed attempt.** The server first created the marker at the call, beside any file in a staging directory. A task that archived a directory there included it:
entries-mode-marker-in-archive, found by a model tester of the part `entries`.

**Rejected.** Creating the staged file with the inherited mode before the task: an exclusive creation, such as Fortran's `status='new'`, would fail.

**Cost.** One request for each `fchmod`, and a further field in an OutputRecord.

**What remains.** A program that is started without `reprise` has no file server.

**Renames.** The note follows a task's rename within the staging directory: limits-default-mode-before-rename.

## A rename undid the mode of an output that the program had read

Case: files-rename-loses-mode-of-read-output. Found by a random campaign of file operations, without a fault. Version 0.4.0 has the bug too.

**Symptom.** `main` read an output, gave it the mode 600 and renamed it. The file had the mode 644, with status 0, or the nodes diverged.

**Cause.** The first read copies an output to the journal. The rename linked that copy to the new path. A change of the mode went to that copy too if a
resume had given the real file another inode.

**Fix.** Both use the real file if it has the content of that version.

**Cost.** A comparison of the two files.

## Another hard link got the content only when the run succeeded

Formerly `known-1.4-hard-link-updated-late`.

Case: `layer-hard-link-stays-old-after-kill`. A stop has since replaced the write-back below: see file-stops.md.
Found by a model tester of the part `known`.

### How it showed

After a stop, the other link of a log had only the old rows.

### Cause

The original inodes were updated only for status 0.

### Fix

They are updated at every end that the agent sees. The inode of a log that the program appends to without having read it also gets the new
bytes at each acknowledged checkpoint, when no node needs its old length any more.

### Test

The case.

### Cost

One more copy of such a log, since a run in a case that `cp -al` has cloned may extend the same inode.

### Rejected and left open

Open: after the agent is killed, the other link lacks the rows since the last checkpoint, and all other kinds of changes, until a resume ends.

No complete fix exists. Writing in place would let a paused former rank 0 append to the final file, since its descriptor cannot be revoked and the
unknown links cannot get a new inode. Overwriting the inode at each checkpoint would change a file that a follower is still reading.

## `cp` skips an output as "replaced while being copied"

Cases: libraries-cp-skips-output-after-recovery, libraries-cp-in-task-skips-output. Found by a model tester of the part `libraries`.

**Symptom.** After a recovery, or in a task of another rank, a copy of outputs lacked files, with status 0.

**Cause.** A look-up by a fast-forward, or by `main` on another rank, leaves a placeholder. `stat` then showed the real file to rank 0 and to
tasks, but `open` still gave them the placeholder.

**Fix.** `open` makes the same choice as `stat`.

**Rejected.** Showing the placeholder to `stat` too fails whenever it is created or evicted between the two calls.

## `find -inum` matched no file

Case: mappings-find-inum-finds-nothing. Found by a model tester of the part `mappings`.

**Symptom.** `find out ! -inum N -delete` removed every file, with status 0.

**Cause.** The traversal of gnulib takes `d_ino` for `st_ino`, and that is [a hash of the path](bugs-path-call-semantics.md#four-functions-differed-from-those-of-the-c-library).

**Fix.** `d_ino` is 0, which gnulib defines as unknown, if the directory is open with `O_NONBLOCK`. gnulib opens it so, and the layer's `opendir`
does not. `glob` and shells would skip an entry with that number.

**A mistake of the first fix** (entries-glob-through-system-link-is-empty; a model tester of the part `entries`). The C library's `opendir`, which serves
paths in system directories, sets that flag too. The layer now clears it.

**Cost.** `find -inum` calls `stat` for each entry.

**Rejected.** Real numbers: other nodes show an output through a placeholder, whose inode does not exist at the time of the listing.

**Not covered.** Other users of `d_ino`, such as Python's `DirEntry.inode()`, still get the hash.

**Open case.** limits-entry-inode-differs, for `DirEntry.inode()`.

## `gzip` refused the outputs that a resume had put back

Case: models-gzip-refuses-restored-outputs. Found by a model tester of the part `models`. A regression against 0.4.0.

**Symptom.** `./model && gzip out/*` failed in an extension of the run with "has 1 other link".

**Cause.** A removed output was put back as a hard link to the journal's content. A read separates the two only the first time.

**Fix.** An output that the program has read is put back as a copy.

**Cost.** That copy.

## The modification times of outputs were not in program order

Case: models-output-times-out-of-order. Found by a model tester of the part `models`.

**Symptom.** A program that keeps its newest restart file removed the one that `main` had written after the launch of the other, with status 0.

**Cause.** An output had the time of its task's write, or of its delivery.

**Fix.** Rank 0 notes the time of each launch with an output, and gives it to the file before the rename. It allows for a file server whose clock is ahead.

**Cost.** Two changes of attributes for each output.

**What remains.** The order holds up to a tick of the file system's clock. These keep the time of their write: an output that its node publishes itself
under `local`, one that is delivered in a later epoch, and one that 16,384 later launches with outputs have overtaken.

## A regenerated file became newer than the outputs that followed it

Case: models-recovery-changes-file-times. Found by a model tester of the part `models`.

**Symptom.** After one recovery, `find out -newer start.stamp` omitted the outputs before the checkpoint, with status 0.

**Cause.** The fast-forward wrote the stamp again, and its copy was installed with the present time.

**Fix.** A copy that equals the earlier writer's file gets the time of that. The copies that the program had written before it are made older still.

**Cost.** A second comparison of each regenerated file that has its predecessor's size.

**What remained** until [a later fix](order-of-modification-times.md). A comparison of times within the fast-forward sees the present ones. So does any on a machine that lacks the earlier file, and one of
a file that the failed epoch has changed after the checkpoint. Recording all times in the checkpoint would make it grow with each file.

**A mistake of the first fix** (times-recovery-reverses-file-times; a model tester of the part `times`). Copies from one tick of the clock were each made
older than the previous path, which reversed their order. They no longer limit each other.

**A second mistake** (times-recovery-backdates-earlier-files; the same tester). The failed epoch had backdated a file after the checkpoint. That
time counted as the one of its write, so all earlier files became older still. A time before the start of the run now counts only if it equals
the status change time. An equal file keeps its time unless that follows the status change of a later file. Trusting only times that equal the
status change was rejected: a rename, a `chmod` and an earlier recovery all separate the two.

## `xz` refused to remove an output

Case: models-xz-refuses-outputs. Found by a model tester of the part `models`.

**Symptom.** Without a fault, `xz out/*` failed with "File seems to have been moved".

**Cause.** A look-up after the first read showed another inode than the read: the journal's copy on rank 0, and a new placeholder on the other nodes.

**Fix.** Rank 0 keeps using the real file while that is the same version. Another node shows the journal's file once it has read that.

**Cost.** One `lstat` on rank 0.

## `fchmod` and `futimens` act on every node

Case: specs-descriptor-attributes. Found by a model tester of the part `specs`.

**Symptom.** A time advanced once for each node.

**Cause.** A reader has the real inode on all nodes, and only the calls with a path were wrapped.

**Fix.** Before such a call, another node's descriptor moves to its private copy, and rank 0 journals the first
attributes.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** The other nodes copy the file. `fstat` on a slow node can still see rank 0's change early.

## Nodes saw different times of a directory

Cases: `specs-directory-time`. Found by a model tester of the part `specs`.

### How it showed

Nodes chose different restart directories as the newest, and the result was wrong with status 0.

### Cause

Every process but the writer answered with a fresh proxy directory.

### Fix

A proxy gets the directory's mode, and the time that it has in the view. The first process that changes a directory's
entries records the previous time in the journal, for those that are behind.

### Test

The case, and `ADirectoryHasItsTimeOnEveryNode`.

### Cost

One note for each existing directory that the run changes.

### Rejected and left open

Open: a proxy's owner, size and link count are still its own. After a recovery, rank 0 sees the time that the failed
epoch has left.

## A renamed file has an extra hard link, so gzip refuses it

- Cases: specs-rotate-and-gzip
- Finder: a model tester of the part `specs`
- Trigger: a wrapper script rotates the previous job's log: `mv model.log model.log.1; gzip model.log.1`. No fault.
- Expected: `model.log.1.gz`, status 0.
- Got: "gzip: model.log.1 has 1 other link -- file ignored", and status 2 under `set -e`. The same after the rename of a
  directory. The extra link outlasts the run.
- Cause, as the tester read it: src/files/server/version_journal.cpp:331 keeps the version as a hard link in `file-versions/`, and
  src/files/preload/attribute_calls.cpp:34-42 does not hide that link.
- Fix: the `stat` functions report at most the link count that the original had, unless the program has linked it. For a descriptor of a file
  with several links, that takes a request.
- Second cause, in one run of ten under load: another node took the link count from the real file after rank 0 had linked it. It now reads the
  journal when that count changes, and a note names the link that has no entry yet. The note costs two calls for each kept file.
- Rejected: a copy in place of the link, which would make the rename of a large log or directory copy all of it.
- Not covered: after the run, the file has the second link until the run directory is removed or overwritten.

## Files on different file systems were taken for one

Cases: `stress-equal-inode-numbers`. Found by a model tester of the part `stress`.

### How it showed

A reader of one file got the new content of another with the same inode number and size.

### Cause

An original's content key had no device, because machines number theirs differently. The kept inodes had the same fault.

### Fix

The key includes the path of the mount point, unless the file is on the working directory's file system. The keys in
earlier journals are still found, and are checked against the path of their entry.

### Test

The case.

### Cost

One `stat` for each directory.

## An output was older than a file that `main` had written before its launch

Case: times-output-older-than-earlier-file. Found by a model tester of the part `times`.

**Symptom.** Modification times were not in program order if another node ran the task before rank 0 had reached the launch.

**Cause.** `set_launch_time` only moved a time backwards, since it took any earlier one for a time that the task had set.

**Fix.** Only a time from before the creation of the task's staging directory counts as set. Any other one before the launch moves forwards. A time
within the launch's tick of the clock stays, so that the output does not become newer than the next file of `main`. The offset of a file server's clock
now counts in both directions.

**Cost.** Two further status calls for each output.

**What remains.** See [the earlier fix](bugs-attributes-and-inodes.md#the-modification-times-of-outputs-were-not-in-program-order). No file server with another clock was tested.

## The program saw the journal's hard links of an output

Cases: times-skipped-launch-leaves-link, times-skipped-launch-leaves-link-after-run, times-gzip-refuses-renamed-output. Found by a model tester of
the part `times`. The first is a regression against 0.4.0.

**Symptom.** `gzip` refused an output with "has 1 other link", after a skipped launch with its path or after a recovery had put a renamed output back.
If only rank 0 saw the link, the run hung.

**Cause.** The journal keeps versions as hard links. `stat` hid those for originals, but for outputs each operation had to separate the inodes in time.

**Fix.** An output's link count comes from the view: the number of its paths there. At the end of the run, the journal replaces its links of the files
that skipped tasks have left in place by copies.

**Cost.** That copy, and one request for an `fstat` of an output that has a second link.

**What remains.** After the run, a renamed output still has a link in the run directory. A task's `fstat` shows the real count.

**Open case.** limits-gzip-refuses-renamed-output, for the link that remains after the run.
