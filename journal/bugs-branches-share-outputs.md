# A branch used the outputs of another branch

All branches of a run share one working directory. See [the decision](branches-and-their-files.md).

## A branch lacked the outputs that another one had moved with their directory

Case: archives-branch-lacks-renamed-outputs. Found by random branches of one program.

**Symptom.** After `--resume-from`, a renamed store was missing or had another branch's version, with status 0, if the program had used no file before the checkpoint.

**Cause.** One rename of the real directory follows the changes of the view. The checkpoints were therefore not told that the program had ended their outputs,
and the resume did not look for any to put back.

**Fix.** They are told before the view changes.

**Cost.** An entry for each such output and kept checkpoint, as for the rename of a file.

## A store that two branches rename ends with a wrong `.zmetadata`

Cases: archives-return-collects-store-of-other-branch, archives-return-restores-store-with-temporary-file. Found by a model tester of the part `archives`.

**Symptom.** Under `local`, two branches rename their store to one path. After `collect`, `.zmetadata` differs from a sequential run's, with status 0.

**Cause.** The second branch put its earlier store back file by file. The half-restored directory, with a temporary file in it, was kept as the first branch's
version: its time, from the kernel's coarse clock, seemed to precede the epoch. On one machine, the complete store was kept with that temporary file.
Under `local`, a return also preferred the kept file to the copies, although rank 0's machine has only what it has last fetched.

**Fix.** The store is kept before its first file is restored, and the epoch's time comes from the coarse clock. Under `local`, a replaced output that has
copies is restored from them.

**Cost.** Such a return waits for that delivery.

## A checkpoint's output kept what `main` of another branch had written

Case: archives-return-keeps-file-of-other-branch. Found by a model tester of the part `archives`.

**Symptom.** After a return to a named checkpoint, its output had the content of the other branch, with status 0.

**Cause.** By reading: the other branch took the output for an original and wrote it in place, so the checkpoint's version was not kept.

**Fix.** That of [branches-new-lookup-finds-other-branch](bugs-branches-share-outputs.md#a-branch-finds-an-output-that-only-another-branch-has-written). The other branch finds no file, and the
creation of its own keeps the output for the checkpoint.

## After `tar`, a return to a branch kept the output of another

Case: backups-tar-times-lose-first-outputs. Found by a model tester of the part `backups`. 0.4.0 kept no earlier versions at all.

**Symptom.** In a restored case, a branch overwrote an output from the run's first second. `--resume-from` then returned to the first branch and kept that file, with status 0.

**Cause.** `tar` rounds times down to seconds, and `CreatedOutputs` recognizes an output by its exact time. The branch took it for an original, and did not keep it for the later checkpoints.

**Fix.** A time of whole seconds matches a recorded one up to 2 s later. The records of `local` outputs had the same mistake.

## A resume from an earlier checkpoint lacks an output that `main` has later removed

Cases: branch-misses-removed-output; branches-removed-output-reads-as-absent, which a model tester of the part `branches` found. The first was found by seed 33 of the file campaign with `--resume-from`, which the model that owns the journal ran.

**Symptom.** `load_fields` failed after `--resume-from`. The campaign's program caught that, and ended with other results and status 0.

**Cause.** The checkpoint had kept its version when a later task replaced it. `main` then removed that later one, and the resume took the
missing file for one that the user had removed.

**Fix.** A missing output is restored if the journal shows that the program has ended a later version of it.

## A branch reads another branch's version of the run's first output

Case: branches-first-output-not-restored. Found by a model tester of the part `branches`.

**Symptom.** After `--resume-from`, the first output of a run had a later version, with status 0.

**Cause.** It was written before the time of the first publication, and a later epoch had added it to the journal as an original. So it did
not count as the run's own, and no checkpoint kept it.

**Fix.** Files count as the run's own from the start of its first epoch.

## A branch listed the directories of another branch, and found its files inside a store

Case: branches-listing-finds-directories-of-other-branch. Found by reading, by a model that fixed [the same for files](bugs-branches-share-outputs.md#a-branch-finds-an-output-that-only-another-branch-has-written).

**Symptom.** A branch that takes the last entry of `out/` got an empty `step-N/` of the first run, with status 0.

**Cause.** Nothing recorded the directories that a node creates for an output. Every file inside a store counted as its member.

**Fix.** A node notes such a directory in the journal. Listings omit it while it is empty in the view, no launch has a path below it, and the program has not
named it. Members of a store are checked against `created-outputs`, as originals are.

**Rejected.** Hiding the directory from look-ups: a user's `mkdir -p out` before the resume leaves no trace, and the program could then not write there.

**Cost.** One request and one symbolic link for each such directory.

**Later.** Look-ups [now use the same rule](branches-and-their-files.md).

## A branch finds an output that only another branch has written

Cases: branches-new-lookup-finds-other-branch, branches-new-listing-finds-other-branch. Found by a model tester of the part `branches`.

**Symptom.** A branch looks for a file that the first run wrote at a later step without ever looking for it, and reads that content.

**Cause.** The journal records that an output's path was absent only if something has observed the path. So the file counts as an input.

**Fix.** Before rank 0 publishes an output at a path that had no original, it appends the hash of the path, the file's modification time, its
version and the epoch to `created-outputs` in the journal. A view hides such a file if that version is not in the history of its checkpoint.
A file that the user has edited or replaced has another time, and is an input.

**Rejected.** An `absent` note for each output: it takes an inode, and would hide the user's own file at that path for ever.

**Cost.** One append for each publication. Each path takes 64 to 128 bytes on disk, and 100 bytes in the agent of rank 0, and after a recovery in
every agent that shares its journal.

**What remains.** [Look-ups find the other branch's directories](bugs-branches-share-outputs.md#a-branch-listed-the-directories-of-another-branch-and-found-its-files-inside-a-store), its outputs whose time has changed,
and all of a finished run whose journal is on another file system and holds no version. The list is not synced.

## `--resume-from` leaves a later version of an output that `main` rotates

Cases: branches-rotated-output-not-restored, and branches-repeat-loses-inherited-mode, in which a repeated task found no file to take the mode from. Found by a model tester of the part `branches`.

**Symptom.** `main` renames or removes `restart.txt` before each new version. A short run from an earlier checkpoint ended with the first run's
last version, or without the file, and status 0.

**Cause.** A checkpoint keeps a version only when a publication replaces it. The journal had this one, but nothing put it back, since a
recovery repeats the rename anyway.

**Fix.** After `--resume`, the installation restores each output whose version the program has ended after the checkpoint.

**Not covered.** The journal has no content of a removed output above 16 MiB that nothing has read.

## The success of a short branch released the outputs of a later checkpoint

Case: collect-short-branch-releases-later-outputs. A lead of a model tester of the part `upgrades`.

**Symptom.** Under `coordinator`, a run that returned to a later checkpoint ended with status 0, but without the outputs that rank 0 had
not received before the short branch.

**Cause.** A successful run, and `collect` after it, released the copies of all earlier epochs. The branch had delivered only its own outputs.

**Fix.** Neither releases copies while such a checkpoint is kept.

**Cost.** The short branch's own copies stay too, since a release marker covers all earlier epochs. The first successful run that passes
the later checkpoint releases them.

## A branch read an older version of an output than its checkpoint had

Cases: delivery-branch-reads-overtaken-output. Suspected by a model that fixed the bugs of outputs, and reproduced by another.

**Symptom.** With `coordinator`, a large version preceded a checkpoint and a small one followed. `--resume-from` read the version before both, with status 0.

**Cause.** The later version ended the delivery of the earlier one. Its publication then kept the real file for the checkpoint, whatever version that was.
On a shared file system, two reports can arrive in that order too.

**Fix.** When a version follows one that has not reached its path, the checkpoints between them count that one as lost. Its delivery goes on while it has
copies and space, and the staged file then becomes their version.

**Test.** The case.

**Cost.** At most one further delivery for each path and checkpoint. If that has not ended when the next checkpoint releases the copies, a read
in such a branch stops the run.

## After a return to a later checkpoint, an appended line appeared twice

Cases: `delivery-return-appends-twice`. Found by a model tester of the part `delivery`.

### How it showed

`main` appended to an output after the checkpoint `late`. After a branch from `early` and a return to `late`, the line
was there twice. The fix of the return had caused this.

### Cause

The checkpoint had no entry for the path, so the branch kept the program's file as its version.

### Fix

When the program ends a version, the checkpoints that have it get an entry that only says so. The journal serves that
version, as before. The cost is an empty directory for each such version and kept checkpoint.

### Test

The case.

## A return to a later checkpoint ended with old versions of outputs

Cases: `operator-return-to-later-checkpoint-stale-output`. Found by a model tester of the part `operator`.

### How it showed

After `--resume-from step-100`, a stop and `--resume-from step-600`, the files held step 200, with status 0.

### Cause

The branch overwrote the files, but the later checkpoints stayed usable.

### Fix

The checkpoints ahead of the run [keep their versions](bugs-repeat-sees-later-files.md#an-extended-run-loaded-a-store-from-after-its-checkpoint) too, on any file
system, and also of the files that the branch removes. A restored version ends the catalog's older record.

### Test

The case, and `AReturnToALaterCheckpointGetsItsVersionsBack`.

### Cost

A branch compares each output with the file that it replaces, so that equal ones are not kept twice.

### Other attempts, and what remains

Hooking only the publication passed the case and failed the test: a repeated declaration removes the later file before
its task runs. The branch also journals that file as an original, so the journal cannot say which files are the run's
own; their times do.

## After a takeover, an older unnamed checkpoint lacked its outputs

Cases: registers-older-checkpoint-lacks-removed-output, registers-older-checkpoint-loads-later-store.
Found by a model tester of the part `registers`. 0.4.0 has them too.

**Symptom.** A resume from an older checkpoint of `--keep-checkpoints` did not find an output that `main` removed later, or loaded a later version of a store. The status was 0.

**Cause.** Only a named checkpoint keeps the copies of its outputs. The others rely on the journal of the machine that had rank 0.

**First fix.** Both wrong answers became stops that name the file. A rank 0 to which the outputs were not delivered marks the absent ones
as missing: listings and removals work, and a look-up or a read stops. [takeovers-branch-loads-later-store](bugs-branches-share-outputs.md#after-a-takeover-a-branch-loaded-a-later-version-of-a-store) describes the mark of a replaced version.

**Cost.** Such a resume also stops at the look-up of an output that the user has removed.

**Second fix.** With `--keep-checkpoints` above 1, each checkpoint keeps its catalog as a named one does. That costs three copies of each overwritten file for each kept checkpoint,
which is also what that option costs for a field. Both cases pass.

**What remains.** The stops apply to the one or two checkpoints that a run keeps by default for an extension, where those copies would burden every run. An absent output of a predicated launch counts as skipped.

## Kept checkpoints lose their outputs when the time of the first publication is lost

Cases: restores-copy-without-link-times-reads-later-output, restores-extension-forgets-outputs-after-journal-removal. Found by a model tester
of the part `restores`.

**Symptom.** After an upgrade, a copy by `tarfile`, or the extension of a run whose journal had been removed, `--resume-from` gave a later
version of an output, with status 0.

**Cause.** Only files newer than a symbolic link counted as the run's own, and that link had become newer than the outputs.

**Fix.** The link holds the time as its text. A resumed run that finds none treats every file as its own.

**Cost.** Such a run may keep a file of the previous job as a hard link, until its checkpoints are released.

## The branches of a run share one history of outputs

Cases: restores-sibling-checkpoint-shares-outputs, restores-passed-checkpoint-loses-outputs, restores-return-repeats-reads-of-other-branch,
restores-short-branch-breaks-later-checkpoint, restores-interrupted-resume-from-breaks-newest and restores-return-takes-copies-of-other-branch, found by a model tester of the part
`restores`; delivery-return-misses-renamed-output, found by one of the part `delivery`.

**Symptom.** With no fault, `--resume-from` a checkpoint of one branch gave the files, and the reads of `main`, of another branch, with status 0.
A short run from an earlier checkpoint made later checkpoints impossible to resume.

**Cause.** The history of a run is a tree, but the journal was a line. Checkpoints and versions were keyed by stream position alone, and each
new writer erased the versions after its start.

**Fix.** A checkpoint records the epoch that first saved it, and each claim of the journal records the checkpoint that it continues. From
those, `EpochTree` tells which epoch has executed any position of any checkpoint's history.

- A version belongs to that epoch. A claim sets the versions of other branches aside, and a fast-forward selects those of its checkpoint.
  Their content goes when no kept checkpoint has them.
- The directory of a checkpoint's replaced outputs is keyed by position and epoch. A checkpoint outside the current history stays "ahead"
  after the run has passed its position.
- If the user has moved an output away before a branch writes its path, a marker keeps that file from passing for the earlier one.
- What another branch has replaced is restored from the journal, not from the catalog, which is that of the newest checkpoint.

**Cost.** The member `origin_epoch` in commit records, and one in claims. Older ones read as one line, as before. A named checkpoint of another
branch keeps its versions for as long as it is kept.

**Rejected.** Keying by position and name needs no new member, but a branch that fails before its commit would have replaced the old directory.

**First attempt at the catalog.** It ended the catalog's version at the position of its launch, which `find_source` excludes, so the other
branch's copy was still delivered.

## A branch from a checkpoint of 0.4.0 reads a later version of an output

Case: sites-upgraded-branch-loads-later-store. Found by a model tester of the part `sites`. 0.4.0 is equally wrong.

**Symptom.** `--resume-from` loaded a store that 0.4.0 had overwritten after that checkpoint, with status 0.

**Cause.** On a shared file system, 0.4.0 kept neither the version of an output that it had not read, nor its hash, nor the position of its task.

**Fix.** The right version no longer exists, so [the read now stops](branches-and-their-files.md). At first, we wanted a stop only if it differs:

| Considered, and not built | Why it fails |
| --- | --- |
| Stop at every such read | It refuses each branch whose outputs were not overwritten, which is right in 0.4.0 |
| Compare the output's time with that of the checkpoint's packs | A copy without times, or a later publication with equal content, leaves the same state as this bug |

## After a takeover, a branch loaded a later version of a store

Cases: takeovers-branch-loads-later-store, takeovers-branch-loads-replaced-input, takeovers-branch-restores-renamed-output,
and takeovers-branch-lacks-released-store, which is expected to stop.
Found by a model tester of the outputs.

**Symptom.** On separate disks, a run lost rank 0's machine and succeeded. `--resume-from` an earlier checkpoint then loaded the last version of a store, with status 0.

**Causes.** The versions that a checkpoint needs are hard links in the journal of rank 0, and the success releases their copies.

| The new rank 0 | Fix |
| --- | --- |
| Had no journal yet when it learned of the kept checkpoints, so it kept nothing for them | It creates the journal if the program has outputs |
| Never had the versions that were replaced before the takeover | The success keeps the copies if a named checkpoint may precede a takeover. The journal also marks those versions as missing, so a read without copies stops the run |
| Replaced a store of the previous job without keeping it, since no task of its machine had read that | It keeps such a store while a checkpoint of another machine exists |

**Mistake of the first fix**, found by random sequences of file operations. With the copies, the branch restored an output while the program, which found it
in the journal, renamed it, so both names remained. The program now waits for the restoration if another machine has saved the checkpoint.

**Cost.** Such a run keeps three copies of its outputs until `reprise collect`.

**What remains.** The branch stops if the copies were released before the takeover, if the checkpoint has no name, or if node 0 has got rank 0 back.
An exact answer needs the copies of every successful run to stay, which triples the space of its outputs.
