# A new rank 0 lacked a file of the former one

On separate disks, only the lost machine had the file, or the knowledge of what the program had done to it.

## Outputs on another host or a replaced disk counted as removed by the user

Cases: audits-resume-on-other-hosts-drops-outputs, audits-replaced-output-disk-loses-outputs. Found by a model tester of the part `audits`. 0.4.0 has both.

**Symptom.** A resume succeeded with half of the outputs, and deleted the intact copies of the others.

**Cause.** The mark of a delivery is in the run directory, which may be shared, or outlive the file system of the outputs.

**Fix.** A record has an id of its file system: a hash of the host name, `f_fsid`, and the creation time of the mount's root. A missing file counts as
removed only on that file system. The mount of the run directory has a constant id, so a whole case can still be moved.

**Rejected.** A token file beside the outputs would be visible to the user, and be lost when the user removes the whole output directory.

**Cost.** If the outputs are not on the run directory's mount, a new host name, or a new device number under XFS, restores the outputs that the user has
removed and whose copies were not yet released.

**What remains.** A scratch directory that is purged in place is a removal by the user. The records of 0.4.0 have no id, and match every file system.

**A regression** (entries-overlay-restores-removed-outputs; a model tester of the part `entries`). The search for the mount began at the file, which on overlayfs
can have another device number than its directory. It now begins at the directory.

## A new rank 0 makes a private output readable by all

- Cases: delivery-takeover-loses-inherited-mode
- Finder: a model tester of the part `delivery`
- Trigger: separate disks. A task writes `result.txt`, `main` sets its mode to 0600, and a later task replaces it. Rank 0's
  machine is lost after a checkpoint. The control loses another machine.
- Expected: status 0 and the files of `--sequential`.
- Got: status 0 and the mode 0644 instead of 0600. The same happens if `main` wrote the first file.
- Cause: the mode was inherited at the rename, from the file on rank 0's machine, and the record had only the task's default mode.
- Fix: rank 0 records the inherited mode when the output is reported: that of a previous version that is still being delivered, or else of
  the real file. Recording it at the rename would be too late for a checkpoint that precedes the delivery.

## A new rank 0 lost an output inside a store

Cases: `delivery-takeover-loses-nested-output`. Found by a model tester of the part `delivery`.

### How it showed

After the loss of rank 0, `state.zarr/notes.txt` was missing with status 0, or the takeover failed.

### Cause

The store and the inner output were restored at the same time, and the store replaces its whole directory.

### Fix

The outputs are restored in the order of their depth, and one that a later store has replaced is not restored. With
nested outputs, the next checkpoint waits for the outer ones.

### Test

The case.

## A new rank 0 lost a renamed store that had a subgroup

Cases: `delivery-takeover-loses-renamed-outer-store`. Found by a model tester of the part `delivery`.

### How it showed

After the loss of rank 0, only the subgroup's files were there, with status 0.

### Cause

The declaration of the inner store found no real outer one, and entered a plain directory in its place. The rename then
omitted the outer store's files.

### Fix

A declared store stays in the view, whether or not this machine has it.

### Test

The case.

## The whole run paused for 30 s when a former coordinator rejoined

Cases: files-former-coordinator-stalls. Found by a model tester of the part `files`.

**Symptom.** On separate disks, node 0 failed and returned. Its first use of an output from before the checkpoint took 30 s.

**Cause.** Its journal has an earlier writer, so it waited for the present one's claim, as if they shared that journal.

**Fix.** The writer sends its journal's token with its notes about outputs. A node with another token does not wait.

**Test.** The case.

**Cost.** One note in each epoch.

## After a hard link to an output, the loss of rank 0 stopped the run

Cases: `files-link-to-output-stops-takeover`. Found by a model tester of the part `files`.

### How it showed

The new rank 0 reported that it did not have a file of which the checkpoint had copies.

### Cause

`link` did not set the flag that made the installation wait for the restoration.

### Fix

The installation waits whenever [the history of outputs](bugs-collect.md#reprise-collect-undid-what-the-program-had-done-to-its-outputs) has an entry, and a link
is one.

### Test

The case, and `ANewCoordinatorGetsTheResultOfEveryChangeToOutputs`.

### Cost

None.

## A new rank 0 did not clear an output directory that the former rank 0 did not have

Cases: files-takeover-keeps-previous-job-files, files-spare-keeps-previous-job-files, files-spare-finds-previous-job-restart.
Found by a model tester of the part `files`.

**Symptom.** On separate disks, the previous job has left `output/` on another machine than node 0. The set-up clears it. After a takeover, 20 files
of the previous job lay among the results, with status 0.

**Cause.** The checkpoint records `output` as absent, so the fast-forward hides it and removes nothing. The real files show once it has ended.

**Fix.** A node without rank 0 notes in its machine's journal each unread original that its program removes. When that machine gets rank 0, it
moves the noted files below the paths that the checkpoint records as absent to `replaced-files/`.

A spare first runs the set-up with the records of a checkpoint, so it would never see the directory. Its first follower is therefore a trial: it sees the
files that are older than the run, and notes its removals. It may take any path, since the failure of a standby is harmless, and it never gets a rank.

**Failed attempt.** A trial first went on when its spare got a rank, until the end of its fast-forward. One that waited for a stale lock file hung the recovery:
entries-trial-follower-hangs-takeover, found by a model tester of the part `entries`. A rank now ends a trial at once, and a process with a rank starts none.

**Cost.** A symbolic link for each removed original, in runs on several machines. A trial costs one more set-up, and one more recovery if the
spare gets a rank before the second checkpoint.

**What remains.** A spare notes nothing if it gets rank 0 before its follower has done the set-up (files-early-spare-keeps-previous-job-files),
under `--standby off`, after `--resume`, outside the working directory, or for a path that the program
first uses after the first checkpoint.

**Rejected.** Moving all files of such a directory: `remove_all` of a hidden directory makes the same calls as a set-up that only creates it, whose
earlier results would be moved too. Showing the directory to every fast-forward: a program that loads `restart.zarr` if it exists would diverge on
a spare that has the previous job's store, where it is right today.

## A new rank 0 lost the mode that the program had given an output

Cases: `files-takeover-loses-output-mode`. Found by a model tester of the part `files`.

### How it showed

A file with mode 600 had 644 after the loss of rank 0's machine.

### Cause

The installation waited for the restoration only after a removal or a rename, so it found no file to change.

### Fix

It also waits if the program has changed the attributes of an output.

### Test

The case.

### Cost

Such a takeover waits until the outputs are restored.

## Known bug 1.2: a log that only the lost machine had starts anew

Case: known-1.2-log-starts-anew. Reproduced by a model tester of the part `known`.

**Symptom.** Only node 0 had `jobs.log`, and was lost before `main` appended to it. The new rank 0's log had only the new row, with status 0.

**Cause.** Rank 0 reported a continued file only when it opened it.

**Partial fix.** Rank 0 reports the sizes of the files in its working directory at the start, up to 4,096 entries. A later rank 0 stops
before it appends to a file whose size differs. The case now ends with that error.

**Why the run cannot continue.** The rows were on one disk, and the program had not named the file. To survive that, Reprise would have to
replicate every file that the user can write.

**What stays undetected.** A stop must not hit a program that would have removed the file. `if exists: remove` and `if not exists: write the
header` make the same calls on a machine without the file, so a file that the program has looked for is exempt. So is an open without
`O_APPEND`: gfortran opens a file in the same way whether it will overwrite it or seek to its end.

**Tests.** The case, `AFirstAppendAfterATakeoverNeedsTheRowsOfTheLostMachine` and
`AFileOfTheLostMachineIsNotNeededIfTheProgramRemovesOrOverwritesIt`.

**Cost.** On a local file system, rank 0 of a run on several machines makes up to 4,096 calls of `lstat` in each epoch, and a checkpoint
grows by up to 120 kB.

**Failed attempt.** Commit 85088bc5 also recorded 128 KiB of the newest text files, and gave them to a new rank 0 that lacked them. The case passed. A model
tester of the part `trees` then deleted a marker on all machines, which the new rank 0 brought back (trees-takeover-restores-deleted-file). A log that
had grown since the start silently lacked its newer rows. No survivor can tell whether such a copy is current, so the attempt was undone.

## A renamed output whose path was written again did not survive the loss of rank 0

Cases: `known-2.1-renamed-output-rewritten`. Found by the review of known bugs, and reproduced by a model tester.

### How it showed

The new rank 0 stopped with `the machine of rank 0 does not have that file`.

### Cause

The catalog dropped a version when its declared path got a later one, whatever other names it had.

### Fix

With [the history of outputs](bugs-collect.md#reprise-collect-undid-what-the-program-had-done-to-its-outputs), a renamed version keeps its copies. If the new
rank 0's journal lacks its content, the publisher restores it into the private directory, and the installation links it
from there. A member of a renamed store is restored in the same way.

### Test

The case, `ARenamedOutputDoesNotGetTheContentOfALaterOne`, which had expected the stop, and
`ANewCoordinatorGetsTheResultOfEveryChangeToOutputs`.

### Cost

Renamed outputs have three copies like the others. They keep them even if the user removes the renamed file, because a
takeover repeats the rename.

## Known bug 2.2: a continued log that differs between machines stops a takeover

- Cases: known-2.2-appended-file-differs
- Finder: a model tester of the part `known`
- Trigger: separate disks. Only node 0 has the `model.log` of the previous job, to which `main` appends. Node 0 is lost. In the
  control, every machine has the log.
- Expected: status 0, and the whole log on the new rank 0.
- Got: status 1, `the run has appended to model.log, which had 24 bytes on the machine of rank 0 and differs on this one`.
- Cause, as the tester read it: a checkpoint has only the size and a hash of the earlier content
  (src/files/server/copied_files.cpp:75-79, 197-224).
- Fix: a checkpoint has the earlier content, mode and time of the continued files on rank 0's own disks, up to 4 MiB in
  all. A new rank 0 with another original adds them to its journal and restarts its program, which then sees what the
  first rank 0 saw. The machine's own file moves to `replaced-files/`.
- Rejected: joining the recorded content and the regenerated rows. A program that found no log has written a header.
- Tests: the case, `ACheckpointRestoresTheContentAndModeOfContinuedFiles`, `AnAppendDoesNotContinueTheFileOfAnotherJob`.
- Cost: up to 4 MiB in each checkpoint, and a second recovery in such a takeover.
- What remains: the run still stops if the files are larger, or if no checkpoint has followed the open.

## A takeover refused a log that the run had created

Case: registers-takeover-refuses-own-log. Found by a model tester of the part `registers`. 0.4.0 passes: it was a regression of `OriginalSizes`.

**Symptom.** After a recovery and then the loss of rank 0's machine, the run stopped: the log "had 4 bytes on the machine of rank 0".

**Cause.** Each epoch of the first writer measured the real files again, including those that the failed epoch had created or extended.

**Fix.** The size of the journal's original takes precedence over that of the real file.

## After a takeover, a second recovery lacks an input that the program has removed

Case: replicas-second-recovery-loses-removed-input. Found by a model tester of the part `replicas`. Class 2, and a regression against 0.4.0.

**Symptom.** `main` reads and removes `restart.txt`, and a task writes that path. After a takeover, another recovery exits with status 1: "replaced and not kept".

**Cause, by reading.** The new rank 0 restores the output over its own original before it has kept that. It keeps first only the originals that a launch has
replaced directly, or that the program has renamed.

**Failed attempt.** Keeping the original's attributes at the launch fixed the sibling cases, but does not keep its content.

**Fix.** The first launch at a path that the program has read and then changed adds the original to `replaced_inputs_` too. The launch resets the path's usage, so a later step no longer knows of the read.

**Cost.** One hard link for each such input in a takeover.

## After a takeover, a file of a renamed directory has the content of a later output

Case: replicas-takeover-replaces-input-of-renamed-directory. Found by a model tester of the part `replicas`. A regression against 0.4.0.

**Symptom.** `main` renames `out` to `previous`, and a task writes `out/restart.txt`. After a takeover, `previous/restart.txt` has that output's content, with status 0.

**Cause, by reading.** The member of a renamed directory does not count as observed, so the launch drops the attributes of its original. The new rank 0
therefore keeps no entry for it, and takes the restored output for the original. A look-up of the file before the rename avoids this.

**Fix.** `TaskOutputs::add_output` keeps the attributes of the original at every path that the program has changed, whether or not it has looked it up.

**Mistake of the first fix.** It tested whether the path's latest change had removed the original. A later write or a second rename replaces that change
(numbers-takeover-placeholder-loses-input and numbers-takeover-second-rotation-loses-input, by a model tester of the part `numbers`). The same line gave a
repeated `stat` an output's size (replicas-second-recovery-sees-output-size, class 1).

**Cost.** One journal entry for each such file in a takeover.

## After a takeover in an extension, a listing lacked the earlier outputs

Cases: takeovers-extension-lists-no-earlier-outputs, streams-takeover-store-removal-stops, streams-takeover-removes-earlier-store (after a checkpoint of the extension), streams-takeover-skipped-launch-hides-output.
Found by a model tester of the outputs.

**Symptom.** On separate disks, an extension lost rank 0's machine. Listings and look-ups then found no output of the first invocation, with status 0.

**Cause.** The first success had released the copies, and the catalog forgot those outputs. The new rank 0 took their absence for a removal by the user.

**Fix.** The catalog keeps the path, size and mode of a released output for as long as the disk of its delivery has it. A rank 0 that lacks
the file shows it with those attributes. A read of it stops the run and names it.

**Mistakes of the first fix**, found by a model tester of the part `streams`. A skipped launch hid the file, which now counts as missing until a task or the
program replaces it. Every listing of such a store stopped the run, even that of a recursive removal. A listing now has the member `.zgroup`, at which a copy or a rename stops.
If the program has not removed the store by the next checkpoint or its end, the run stops there.

**Cost.** A further field in an OutputRecord, and one such record for each earlier output in the checkpoints of an extension.

**What remains.** The content is only on the lost machine, as in [files-extension-on-former-coordinator](bugs-extensions.md#in-an-extended-run-a-former-coordinator-loaded-its-own-outdated-store).
The modification time is not kept. A model tester of the part `replicas` found two more gaps:

| Open case | Cause |
| --- | --- |
| replicas-takeover-store-listing-incomplete | The removal cancels the stop, whatever the program has done with the incomplete listing. An exact answer needs the names of the members in the catalog |
| replicas-takeover-rmtree-refuses-store | `shutil.rmtree` opens the store without `O_DIRECTORY`, which counts as a read. Since [an extension copies earlier outputs](bug-outputs-without-copies.md), the case passed 13 of 13 times. The stop remains for a takeover before those copies exist, when no surviving disk has the names of the members |

## A takeover lost an input that the program had renamed

Case: versions-takeover-loses-renamed-input. Found by a model tester of the part `versions`. 0.4.0 passes.

**Symptom.** On separate disks, `main` renamed `restart.txt`, and a task wrote an output at that path. After the loss of rank 0's machine, the run stopped: the new one "does not have that file".

**Cause.** The new rank 0 restored the output over its own original before it repeated the rename.

**Fix.** Before the restoration, it adds each such original to its journal.

## After a takeover, the previous job's file returned at a removed path

Case: versions-takeover-revives-removed-input. Found by a model tester of the part `versions`. 0.4.0 shows the removed output instead.

**Symptom.** On separate disks, an output replaced `restart.txt`, `main` removed it, and a further launch with that path was skipped. The new rank 0 found its own old file there, with status 0.

**Cause.** A launch replaces the removal in the view. `OutputHistory` kept it for a skipped task only if the removed file was an original.

**Fix.** Before a predicated launch, every removal counts as that of the original.

## A takeover lost the outputs that were written through a link for each point

Case: workflows-takeover-loses-linked-member-output. Found by a model tester of the part `workflows`.

**Symptom.** `main` retargeted the links `member_N` for each year, and launched `member_{}/level.txt`. The new rank 0 restored only the last year, with status 0.

**Cause.** A launch has one path, so only the program's links before `{}` were resolved. The catalog took both years for versions of the same files.

**Fix.** The file server resolves the path of each point at the launch, and the task fetches it before it stages its file.

**Cost.** Once the program has created a symbolic link, each node resolves all points of an index launch with outputs. While one follows such a link, each task makes
one more request.

**A regression** (listings-refused-launch-redirects-outputs; a model tester of the part `listings`). The resolved paths of a refused launch stayed, and the next
launch had the same positions. Each declaration now erases the paths from its position on.
