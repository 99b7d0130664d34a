# An installation replaced or removed the wrong file

A new rank 0 applied the changes of its fast-forward to real files that the user or the failed epoch had changed.

## A takeover replaced another job's log without a backup

Formerly `files-equal-attributes-lose-backup`.

Test: `AFileOfAnotherJobWithEqualAttributesGetsABackup`. Found through `AnAppendDoesNotContinueTheFileOfAnotherJob`, which failed in 9 of 84 runs.

**Cause.** The checkpoint restores the earlier content of a continued log, with its time. If the new machine's own file had that size and time, it counted
as the restored original, which needs no backup. The test wrote both files within one tick of the clock now and then.

**Fix.** That machine's file is moved to the backups when the original is restored.

**Cost.** None.

## A handover replaced the program's file by an older output

Cases: `files-handover-reverts-file`. Found by a model tester of the part `files`.

### How it showed

`main` had overwritten a task's `settings.txt`. After a node had rejoined, the file had the task's content again, with
status 0.

### Cause

The new epoch restored every record of the catalog, and the process that stayed rank 0 had no copy to install over it.

### Fix

With [the history of outputs](bugs-collect.md#reprise-collect-undid-what-the-program-had-done-to-its-outputs), a version that has lost its path is not restored
there. A store is compared without the members that the program has replaced.

### Test

The case, and `ANewCoordinatorGetsTheResultOfEveryChangeToOutputs`.

### Cost

None.

## A recovery deleted a user's file without a backup

Cases: `files-recovery-deletes-restored-file`. Found by a model tester of the part `files`.

### How it showed

The user put a file at the path of an output that the program had removed. A recovery deleted it.

### Cause

The repeated removal made no backup at any path that had been an output.

### Fix

It makes one unless the file is the version that the program removed, or this epoch has restored it.

### Test

The case.

### Cost

None.

### Rejected and left open

Leaving the file in place would also leave a failed epoch's later output there.

## A recovery repeated a clearing on files that the user had added

Cases: `files-recovery-removes-user-file`. Found by a model tester of the part `files`.

### How it showed

In a directory with `plot.py`, the repeated set-up removed a new `*.csv` file.

### Cause

Listings of a directory with a Python module were neither recorded nor repeated.

### Fix

They are. Only added modules stay visible, for the importer.

### Test

The case.

### Cost

The journal has those listings.

### Rejected and left open

Open: in such a directory, a removed file does not stop the repeat. The importer lists it, so that would refuse a run
after an editor has removed a temporary file.

## A new rank 0 restored an output over the run's input

Cases: `files-restoration-destroys-input`. Found by a model tester of the part `files`.

### How it showed

The program read `restart.txt`, which a task later rewrote. After the loss of rank 0, the next recovery stopped because
that version was not kept.

### Cause

Only the writer journals an original when a launch replaces it, and the declaration forgets that the program has read
the path.

### Fix

Any other process remembers those originals. Rank 0 journals them permanently before its epoch restores outputs.

### Test

The case.

### Cost

None.

### Other attempts, and what remains

Skipping a path that already has an entry failed: the installation may add one first, which expires.

## A returning coordinator removed the run's files from a shared directory

Cases: `files-shared-directory-private-journal`. Found by a model tester of the part `files`.

### How it showed

With a shared working directory and private run directories on one device, `model.log` was moved to `replaced-files/`.

### Cause

An equal device was taken for a shared run directory, so the hidden link led each node to its own journal.

### Fix

The link is used only if both directories are on one mount. Otherwise the journal is in the working directory.

### Test

The case.

### Cost

None.

### Rejected and left open

Open: a node that exports the working directory from the mount of its own run directory.

## After a recovery, a hard link to an output is a separate file

Case: libraries-recovery-splits-linked-output. Found by a model tester of the part `libraries`.

**Symptom.** Both names have the right content, but a later `chmod` through one misses the other.

**Cause.** The new rank 0 installs the link from the journal's copy, and not from the published output.

**Fix.** A link, and its installation, start from a real name of the same version if that file has the version's content.

**Cost.** One comparison of the output with the journal's copy for each link.

## A recovery deleted files through a symbolic link

Cases: `specs-recovery-deletes-through-symlink`. Found by a model tester of the part `specs`.

### How it showed

After `mv output archive; ln -s archive output` and a killed node, `archive` was empty.

### Cause

The removal of `output/job1.txt` was repeated by its old path, which now led through the link.

### Fix

The view's paths have no symbolic links, so a real link above one belongs to a later state. Removals and backups skip
such a path, and a creation replaces the link.

### Test

The case, and `ARepeatedMoveDoesNotFollowTheLinkThatReplacesItsDirectory`, whose checkpoint precedes the move.

### Cost

One `lstat` for each directory of a changed path.

## A recovery made all relative symbolic links point to one target

Cases: `specs-recovery-merges-symlinks`. Found by a model tester of the part `specs`.

### How it showed

After a killed node, `fort.22` led to the mesh, with status 0.

### Cause

The installation found hard links by `stat`. A relative link dangles in the private directory, so all had one identity.

### Fix

It uses the inode from `lstat`.

### Test

The case.

### Cost

None.

## A recovery could not write to a directory that the program later made read-only

Cases: `stress-read-only-directory-recovery`, `specs-write-protected-directory`. Found by a model tester of the part
`stress`.

### How it showed

A repeated `open` failed with `EACCES`, which gave a wrong result or ended the run. Nodes behind rank 0 failed in the
same way.

### Cause

Every process tested the real directory, which has its latest mode.

### Fix

`DirectoryAttributes` journals a directory's mode before its first change. Other processes test their proxy, which
starts with that mode. An installation makes these directories writable, and then gives them the view's modes.

### Test

The cases, which run as an ordinary user.

### Cost

A proxy for each directory in which a process changes an entry.

## An extension deleted the archived results of a finished run

Case: workflows-extension-deletes-compressed-result. Found by a model tester of the part `workflows`.

**Cause.** `gzip`, `cp` and `mkdtemp` create their entries exclusively, which marks them as temporary. The next writer removed them.

**Fix.** The journal notes the epoch of a success, whose entries stay. A resume backs up a temporary directory before it removes that, which
also covers a run that an older version has finished.

**Cost.** Those backups, until the user removes them.

## A repeated removal followed a link of the failed epoch, and deleted the user's files

Case: workflows-recovery-deletes-link-target. Found by a model tester of the part `workflows`.

**Cause.** The program had replaced a tree by a symbolic link. The repeat opened and listed the real paths of that tree, which led through the link.

**Fix.** A real directory below a link is never opened or entered for the view's directory. A directory in the journal has no real entries if its path
leads through a link.

**Cost.** One `lstat` for each component when rank 0 opens a directory or changes an entry.

## A recovery emptied a saved store that `cp -r` had created

Case: workflows-recovery-empties-copied-store. Found by a model tester of the part `workflows`.

**Cause.** An output cleared the temporary flag of its path and of the directories above, but not those of a store's members.

**Fix.** It clears those too.

**Cost.** One journal entry for each such member.

## A recovery gave directories the mode 0700

Case: workflows-recovery-makes-directories-private. Found by a model tester of the part `workflows`. A regression against 0.4.0.

**Cause.** After `mv case previous && cp -a previous case`, the journal took the mode with which `cp` creates a directory for the first mode of that path.
The repeat gave it to the original, and `cp` copied it from there.

**Fix.** The first mode of a path is that of its original directory, if it had one. The directory that replaces it gets its mode from the view.
So does an original that the program renames to such a path (trees-recovery-gives-renamed-directory-other-mode; a model tester of the part `trees`).

**Cost.** None.
