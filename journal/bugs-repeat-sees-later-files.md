# Repeated code saw the files of the failed epoch

The real files were ahead of the fast-forward, and no journal entry hid them.

## A store's members were not those of its checkpoint after a resume

Cases: archives-nested-output-stops-branch, archives-branch-lacks-removed-member. Found by random branches of one program, and by the model that ran them.

**Symptom.** An output that a later launch had written inside a store made the load of that store stop the run, which is a regression against 0.4.0.
A member that `main` had removed or rewritten after the checkpoint stayed so in another branch, with status 0.

**Cause.** The journal's hash of the store covers its whole directory. A resume put an output back only if the program had ended the store itself.

**Fix.** The publication of an output drops the record of the store around it. A resume puts back each member that the journal has.

**Cost.** Such a store is not compared after a resume.

**What remains.** A file that another branch has added to the store stays, like its other files.

## A restart with synchronous outputs stopped at a renamed output

Case: archives-rename-before-nested-store-stops. Found by a model tester of the part `archives`.

**Symptom.** Status 1, `cannot keep the earlier versions of files`, where 3920f81 succeeded.

**Cause.** With synchronous outputs, rank 0 keeps each replaced version. The previous epoch had replaced this one without keeping it, and had
renamed its successor, so the copy found no file.

**Fix.** The journal gets only the attributes of an output whose real file is missing. A read of that version stops the run.

**Cost.** One `lstat` for each kept output.

## A recovery replaces a renamed output by a symbolic link to itself

Cases: delivery-link-at-renamed-output, delivery-link-at-renamed-directory. Found by a model tester of the part `delivery`.

**Symptom.** `main` renames the result of a launch, and creates a symbolic link at its old path. After a recovery, the new name is a
link and the outputs are gone, with status 0.

**Cause.** The journal had no entry for the time before the first output, so a fast-forward took the real link for an original, and resolved
the early launch through it.

**Fix.** Before a symbolic link gets a real path without such an entry, the writer records that the path was absent.

**Missed at first.** With two launches of the path, the second resolved the first one's output to the real link
(branches-link-replaces-rewritten-output, found by a model tester of the part `branches`). A real link no longer stands for an output whose
path the program has changed.

**Rejected.** An entry for every output path would double the journal.

## A recovery restored a store while `main` removed it

Cases: `delivery-restoration-races-with-removal`. Found by a model tester of the part `delivery`.

### How it showed

In a recovery, `remove_all` on rank 0 failed with ENOENT or ENOTEMPTY. The
[versions of kept checkpoints](bugs-repeat-sees-later-files.md#an-extended-run-loaded-a-store-from-after-its-checkpoint) had caused this.

### Cause

The publisher put the checkpoint's store back while the program was already executing. A call waits for that only if
the journal lacks the version.

### Fix

Execution starts after the restoration if the checkpoint has entries and the journal has a version of an output. A store
that the program has moved to the path is [no longer kept](bugs-branches-share-outputs.md#after-a-return-to-a-later-checkpoint-an-appended-line-appeared-twice) as the checkpoint's.

### Test

The case.

### Cost

Such a recovery waits until its outputs are restored and verified.

## A repeated task neither found nor could create its directory

Case: descriptors-repeated-task-mkdir-fails. Found by a model tester of the part `descriptors`. 0.4.0 has it too.

**Symptom.** A task ran `if not exists(d): makedirs(d)` and wrote a file there. Its repeat failed with EEXIST, in each recovery and resume.

**Cause.** The note that hides such a directory from `main` before that launch also hid it from tasks, whose `mkdir` acts on the real path.

**Fix.** A second note says that a task has created the directory. A task that looks it up then finds it, and its node takes it as its own.

**Rejected.** Letting the `mkdir` succeed: `rmtree` would have left the old content, and a directory that serves as a lock would have had two owners.

## An extended run loaded a store from after its checkpoint

Cases: `files-extended-run-loads-later-store`. Found by a model tester of the part `files`.

### How it showed

A run was extended from the checkpoint before its final save. It rolled back to `restart.zarr`, and got that final
state, with status 0.

### Cause

A replaced output was kept only if the earlier run had used it, but an extension or a branch makes other calls.

### Fix

`CheckpointOutputs` gives each checkpoint a directory in the journal. Before an output replaces a different one of the
run, the old one is hard-linked into the directory of each checkpoint that lacks an entry for the path. A new epoch puts
the entries of its checkpoint back, unless the catalog has copies of that version. The directories go with their
checkpoints.

### Test

The case, `ABranchReadsTheVersionsOfItsCheckpoint` and `OnlyKeptCheckpointsKeepReplacedOutputs`.

### Cost

A request to the agent for each published output and each checkpoint. An overwritten output occupies its space once more
for each kept checkpoint.

### Other attempts, and what remains

The first check of lost versions also stopped an `open` with `O_EXCL`, which reads nothing. A random campaign found that.

Keeping a version on a nearly full disk could leave no space for the next one, so it then gets an empty entry too.

Keying the entries by the position of the replacement fails when two branches replace a path at different positions.

A version on another file system than the journal is not copied, since that would fill the run directory's disk in every
run. Its entry is empty, and a read of it stops the run. If a later version overtakes the checkpoint's before that is
published, the entry holds an older version, and this is not detected. Outputs that `local` publishes on separate disks
have no entries.

## A recovery saw the failed epoch's outputs of an index launch

Cases: `files-recovery-sees-future-point-output`. Found by a model tester of the part `files`.

### How it showed

A program that looked up the last point's path numbered its dumps wrongly after a recovery.

### Cause

Only point 0's path decided whether the earlier states were journaled.

### Fix

Any known path that starts as the pattern does decides.

### Test

The case.

### Cost

One search of the view for each index launch with an output.

## A repeated listing omitted the directories of outputs

Cases: `files-repeat-omits-output-directory`. Found by a model tester of the part `files`.

### How it showed

A regenerated index of the members was empty, with status 0.

### Cause

The first run counted such a directory as its own change. The repeat found it on disk, and hid it as one that the user
had added.

### Fix

A repeat never hides a directory below which the view has a change.

### Test

The case.

### Cost

None.

## After rank 0 has moved, the set-up of the next recovery lists the run's own outputs

- Cases: files-second-recovery-lists-outputs
- Finder: a model tester of the part `files`
- Trigger: separate disks and loop state. The set-up refuses an output directory that is not empty. Rank 0's machine is lost;
  after a checkpoint, another node fails. The control's first loss is not rank 0.
- Expected: status 0 and `total 500`.
- Got: status 1, `cannot resume ...: it ends before that position`, because the repeated set-up finds `output/` full.
- Cause, as the tester read it: listings are kept only in the writer's journal, not in checkpoints, and a new rank 0 does not
  journal those of its fast-forward (src/files/server/file_view.cpp:431). The outputs of skipped iterations are in no view, so
  `install_changes` (src/files/server/view_editor.cpp:337) journals nothing for the restored files.
- Fix: None of its own. The case has passed since the changes to the file server up to e5b76e3; which of them fixes it was not
  isolated.
- Test: `Bugs.files-second-recovery-lists-outputs`

## Repeated tasks saw the outputs of later launches

Cases: `layer-restart-shows-tasks-later-outputs`, `layer-recovery-shows-tasks-later-outputs`.
Found by a model tester of the part `layer`.

### How it showed

After the restart for synchronous outputs, a task found files that later launches write, with status 0. Any recovery had
the same effect, but the restart made it happen without a fault.

### Cause

The absence of an output's path was journaled only if rank 0 had looked it up before the launch. A task looks later, and
on any node.

### Fix

A node whose task has looked up the path, or listed its directory, writes a note that it was absent. It does so at the
launch of the output, or at the task's call if that is later. Both precede the publication, which waits for the task.
After a recovery, a file with such a note is no original.

### Test

The case.

### Cost

One note for each such path. After a recovery, one `readlink` for each original, and a look-up of each entry that a task
lists.

### Rejected and left open

Journaling the absence of every output would grow with each path of the run.

## A repeated output followed a later symbolic link, and overwrote an input

Case: listings-output-follows-later-link. Found by a model tester of the part `listings`. 0.4.0 has it too.

**Cause.** What a failed epoch has left at the path of a point other than 0 was removed only if the repeat had already used such a path.

**Fix.** A path that the journal has counts as used.

**Cost.** Such a launch resolves the path of each point.

## A repeated output got the mode of a file that `main` created there later

Case: listings-repeated-output-takes-later-mode. Found by a model tester of the part `listings`. 0.4.0 has it too.

**Symptom.** `main` renamed an output and created a file with mode 600 at its path. After a recovery, the output had that mode.

**Cause.** An output inherits the mode of the real file that it replaces, which here was that of the failed epoch. The view hid that file,
and the repeated launch left it in place, as it does with the outputs of another branch.

**Fix.** The launch removes a hidden file that the program has put there, with a backup, unless it has the default mode.

**Cost.** That backup.

## A recovery finds the directory of a later output of an index launch

Cases: models-recovery-sees-future-point-directory and models-second-recovery-finds-point-output. Found by a model tester of the part `models`.
0.4.0 has the first too.

**Symptom.** `main` looked for `member3`, and then launched tasks that wrote `member{}/restart.txt`. After a recovery it found the directory, and
took the branch of a hot start, with status 0.

**Cause.** The declaration of an output prepared only the path of point 0: the note that its directories were absent, their times, and the
removal of what a failed epoch has left there.

**Fix.** It prepares the path of every point if the program has used one of them or listed their directory.

**Cost.** Such a launch resolves each point's path twice instead of once.

## A repeated task reads a later version of an output on another file system

Case: models-task-reads-future-output-on-scratch. Found by a model tester of the part `models`. It was a regression of commit 367332f.

**Symptom.** `main` set the mode of an output on another file system than the journal's. After one recovery, a task read the version of the failed
epoch, with status 0.

**Cause.** The journal has a copy of such a file, but a change of the mode must reach the real one. Any real file of equal size was taken for it.

**Fix.** The contents are compared.

**Cost.** Each use of such a file reads both, once the program has changed its mode or time.

**Rejected.** Remembering the inode: the copy does not hold it, so a later version can reuse its number.

## After an interrupted restoration, a repeated listing had later outputs

Case: registers-interrupted-restoration-lists-later-outputs. Found by a model tester of the part `registers`. 0.4.0 has it too.

**Symptom.** A new rank 0 was killed while it restored the outputs. The next fast-forward listed the restored files too early, with status 0.

**Cause.** The journal learned that those paths had been absent only at the installation, which follows the restoration.

**Fix.** A rank 0 whose journal has not had the checkpoint's writer adds these entries before the restoration.

**Cost.** One more fsync in a takeover.

## A resume inside `load_fields` loaded an older store

- Case: registers-resume-inside-load-reads-old-store. It fails on 3920f81 too
- Finder: a model tester of the part `registers`
- Symptom: On separate disks, a new rank 0 loaded the previous job's version of a store that the program had saved, with status 0. Without
  such a version, the run ended with "it does not exist".
- Cause: `load_fields` and `describe_store` are several calls of the stream, and only the first waits for the outputs. A resume from a
  checkpoint behind that call read the store while rank 0 still restored it.
- Fix: A process that restores a checkpoint inside either function first waits for its publisher. Other nodes need not wait, since they read
  only the chunks that rank 0 has listed.
- Cost: Such a resume starts after the outputs are restored.

## After a takeover, a second recovery listed a later output

Case: registers-second-recovery-lists-rewritten-output. Found by a model tester of the part `registers`. 0.4.0 has it too.

**Symptom.** On separate disks, a fast-forward on the new rank 0's machine listed a path before its first launch, with status 0.

**Cause.** The second declaration of a path forgot that its original was absent. The takeover therefore added no entry to the new machine's journal, and the restored output counted as an original.

**Fix.** A declaration that replaces an output keeps the attributes of the original.

## A second recovery did not find an output that the first run had found

Case: registers-second-recovery-loses-output-size. Found by a model tester of the part `registers`. 0.4.0 has it too.

**Symptom.** After a takeover and a further recovery, a repeated look-up found no file, with status 0.

**Cause.** The new rank 0 launched the next version while it was still restoring the previous one, and added the absent real file to its journal as that version.

**Fix.** A launch keeps no version that the epoch has neither awaited nor loaded. A fast-forward takes its attributes from the checkpoint.

**Cost.** None.

## A repeated listing had the outputs of later launches

Cases: sites-local-listing-shows-later-outputs, sites-local-listing-refuses-resume, sites-local-look-up-finds-later-output,
sites-collect-on-other-node-refuses-resume, branches-lookup-finds-local-output-of-other-branch. Found by a model tester of the part `sites`; the last one by reading.

**Symptom.** On separate disks, a program that counts its outputs printed wrong counts after a takeover, or could not be resumed.

**Cause.** Only the listings in rank 0's journal hid later names. Another machine took its own `local` outputs for originals, and also those that
`collect` had restored there.

**Fix.** Before a `local` publication at a path without an original, the machine's journal notes the first position and the file's time. The view hides such a
file until its launch. `collect` writes the same notes. A new rank 0 needs none for the outputs that it restores: its installation records their absence.

**Rejected.** Rank 0's listings in the checkpoint: a new rank 0 would no longer clear its own machine's old files with `rm out/*`.

**Cost.** Under `local`, one more request for each output and one more symbolic link for each path.

**What remains.** The notes are not synced. They lack the files that 0.4.0 has published, so [such a listing stops](branches-and-their-files.md).

## After a takeover, a repeated rename of a directory moved a later output

Case: takeovers-repeated-rename-moves-later-output. Found by a model's random sequences of file operations.

**Symptom.** The program renamed `out` to `archive`, and a later launch wrote `out/b`. After a takeover and a resume, `archive` had a `b` too, with status 0.

**Cause.** A new rank 0 adds the originals that its fast-forward has seen to its journal. Below an absent directory, it had not looked for any,
so the next fast-forward took the restored `out/b` for an original.

**Fix.** The launch notes that path as absent.

**Cost.** One entry in the journal.

## A repeated listing of a renamed store had the members of a later save

Case: trees-branch-lists-members-of-later-store. Found by a model tester of the part `trees`.

**Symptom.** The program renamed a store, listed it and saved over it. After `--resume-from`, the listing also had the new members, with status 0.

**Cause.** The renamed directory is the program's, and the view takes every real entry in such a directory for an original unless the journal knows the path.

**Fix.** Before a store replaces such a directory, the journal records the absence of the members that it adds.

**Cost.** One entry for each of them.

## A recovery did not find the previous job's store

Case: workflows-recovery-forgets-annotated-store. Found by a model tester of the part `workflows`.

**Cause.** A truncating `open` inside the store recorded no look-up, so the output that replaced the store kept no entries for it.

**Fix.** An original directory counts as used once the program has changed an entry in it.

**Cost.** The journal keeps such a store until the next checkpoint.

## After a recovery, a store of `main` had the chunks of a later save

Case: workflows-recovery-shows-later-chunks. Found by a model tester of the part `workflows`, whose random programs also gave
layer-recovery-mixes-removed-store.

**Cause.** The recovery installed the program's members into the store that the failed epoch had saved. Its other members counted as originals.

**Fix.** The journal notes each path of the program, also a removed one, that a store gets. In later epochs, a directory there has no originals, and an installation moves its
other real entries to the backups.

**Cost.** After a restart, one `readlink` for each directory of the program in a path.

**Rejected.** Treating all directories of the program so. The user and the tasks of other nodes may put files there.

## A repeated rename moved a directory of the failed epoch

Case: workflows-restart-moves-later-directory. Found by a model tester of the part `workflows`.

**Cause.** The directories that a task creates for its output have no journal entry. Below a path that the program had renamed, they counted as originals.

**Fix.** The entry of a removed or renamed original directory is complete: the journal has all its former entries.

**Cost.** None.

## A repeat read the store that the run had saved later, instead of the original

Cases: workflows-task-reads-later-store, workflows-branch-loads-later-store, workflows-second-resume-refuses-own-state.
Found by a model tester of the part `workflows`.

**Symptom.** `save_fields` replaced the previous job's store. After a recovery or `--resume-from`, a task or `load_fields` read the new one, with status 0.

**Cause.** The launch kept an original store only if the writer's own process had used it. That omits the tasks of other nodes and of earlier epochs.

**Fix.** The publication, which follows all earlier tasks, also keeps it if the journal notes task inputs in any of its directories.

**Rejected.** Keeping every replaced store: a run over the previous job's snapshots would add an entry for each chunk to every agent.

**Cost.** One listing of each store that a publication replaces.
