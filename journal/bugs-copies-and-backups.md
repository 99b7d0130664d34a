# A copy or a backup shared state with its original

The run directory, the journal and etcd were identified by a path or an id that a copy keeps.

## The check of a backup missed outputs, and refused a directory that was no backup

Cases: exits-backup-advice-omits-outputs and exits-synced-directory-refuses-resume, found by a model tester of the part `exits`. The second is a regression of
bugs-copies-and-backups.md#a-backup-of-a-running-case-resumed-without-some-outputs. From the open items of that entry: restores-live-backup-has-earlier-version, restores-live-backup-lacks-directories, restores-live-backup-under-node.

**Symptom.** A backup of a running case ended with status 0 and missing or older outputs: after `--resume-from`, under `reprise node`, if an output was replaced, or if each had its own directory.
And `--resume` was refused after the user had removed an output and `cp -a` had given the directory a template's time.

**Cause.** The journal had only two creations for each directory, and no replacement. They showed neither what an earlier checkpoint includes, nor that a directory holds outputs from after its time.

**Fix.** One log has the first and the last publication of each path, the last one before each kept checkpoint, and the birth of the directories above them.
A directory counts as an early copy only if it has some output from before its time, and none that was created after it. `reprise node --resume` makes the same check.

**Open.** Each of these backups equals a state that must resume, so nothing can tell them apart:

| Backup | Equal state |
| --- | --- |
| Restored without times (restores-live-backup-without-times, which is expected to fail) | The user has removed the outputs, or put an older version back |
| The directory has no output from before its time | A copy of the run directory in another case |

Conversely, a directory is refused if the user has removed exactly the outputs after some time, and then given it that time. A missing directory is noticed only on a file system with birth times.
Outputs of the locations `coordinator` and `local` are not in the log.

**Cost.** 40 bytes and the path for each record, instead of two symbolic links for each directory. Rank 0 rewrites the log at the first output of an epoch, and whenever it has doubled.

## With a site's etcd, a copy and its original destroyed each other's checkpoints

Cases: faults-site-etcd-breaks-copied-run, operator-site-etcd-copy. Found by model testers of the parts `faults` and `operator`.

**Symptom.** After one of them had been resumed, the other adopted its record from etcd and waited for files that it never had.

**Cause.** The keys named only the run id, and etcd's record always won.

**Fix.** A directory at a new path takes new keys. etcd's record counts only if the disks may lack the last acknowledged one,
which also covers a backup that is restored in place.

**Tests.** The cases, and `TheRecordInEtcdCountsOnlyIfTheDisksMayLackIt`.

**Cost.** Two more keys in the site's etcd for each copy or move, and for each directory of 0.4.0.

## `--overwrite` of a run directory removed the journal of its copy

Cases: finals-overwrite-removes-fork-of-second-copy, and finals-overwrite-removes-journal-of-unused-copy, which is expected to fail. Found by a model tester of the part `finals`.

**Symptom.** The copy's next extension repeated its renames, and overwrote a file of the user with status 0.

**Cause.** If the run directory is on another file system, the journal is in the working directory. A copy shares that journal, or the fork of its source, and `remove_journals` deleted it.

**Fix.** A copy leaves a symbolic link to itself in the journal that it uses. `remove_journals` keeps a journal while such a copy exists and still selects it.

**Rejected.** A fork for each copy: [the original then loses the outputs that the copy replaces](bugs-copies-and-backups.md#a-run-hung-once-a-copy-of-its-run-directory-was-resumed-beside-it).

**Open.** Nothing records a copy that has never been resumed, or has been moved since. Keeping every journal would leave all versions of each overwritten run in the working
directory. A refusal of the copy's resume would also hit a working directory that the user has emptied, where repeating the file operations is right.

**Cost.** If the copy is then deleted without `--overwrite`, the journal stays.

## --overwrite in a copy of a case of 0.4.0 deleted the original's journal

Case: identity-upgraded-copy-deletes-journal. Found by a model tester of the part `identity`.

**Symptom.** The original then read its own later version of an input, and succeeded.

**Cause.** A journal of 0.4.0 records its working directory but not its own path, so the copy passed for the original.

**Fix.** Such a journal is followed only into the present working directory.

**Tests.** `OverwriteInACopyLeavesTheJournalInTheOriginalWorkingDirectory`. The case needs an installation of 0.4.0, and is not in the repository.

**Cost.** An `--overwrite` from another working directory leaves that hidden directory behind.

## A resumed copy of a case changed the result of the original

Case: operator-copied-case-shares-journal. Found by a model tester of the part `operator`.

**Symptom.** The original read the copy's version of an input, and ended with status 0.

**Cause.** An interrupted run leaves an absolute link to its journal, and the copy followed it.

**Fix.** A journal records its own path. At another path it marks itself as a copy, and then neither side follows a link to the
other. Files that a run changes in place are separated from their hard links first.

**Tests.** The case, `AHardLinkBackupKeepsItsRecord` and `AHardLinkBackupOfALiveRunKeepsItsRecord`.

**Cost.** One `stat` for each write of a state file or a journal entry.

**Limit.** If the journal lives in the working directory, because the run directory is on another file system, a copy of the run
directory alone still shares it. See [bugs-copies-and-backups.md#a-resumed-copy-of-the-run-directory-blocked-its-original](bugs-copies-and-backups.md#a-resumed-copy-of-the-run-directory-blocked-its-original).

## --overwrite in a copy of a case deleted the live original's unpublished outputs

Case: operator-overwrite-copy-breaks-live-run. Found by a model tester of the part `operator`.

**Symptom.** The original failed, because a staged file had vanished.

**Cause.** The list of temporary directories holds absolute paths, and the copy removed those.

**Fix.** An entry names its run directory. Another one removes the directory only if that no longer exists. A journal's link and
markers follow the same rule.

**Tests.** The case.

**Cost.** None.

## A resumed copy of the run directory blocked its original

Cases: operator-run-directory-copy-blocks-original, operator-run-directory-copy-loses-versions. Suspected by reading, while fixing
operator-copied-case-shares-journal.

**Symptom.** With the run directory on another file system, the original hung after its copy had run, or stopped because the store that it
had to load was gone.

**Cause.** The journal of file versions is then in the working directory, and both share it. The copy had claimed it for a higher epoch, so
the original's writer took itself for deposed. A restored backup of the run directory does the same. The copy also released every version
that its own checkpoints did not need.

**Fix.** `--resume` promises no epoch below the journal's last one. A copy notes the position at which it starts, and nobody releases the
versions of that position.

**Tests.** The cases.

**Rejected.** A journal of its own for the copy. Both change the same real files, so each needs the other's entries.

**Cost.** Each agent reads the journal once at `--resume`. The versions of one checkpoint stay until `--overwrite`.

## With a site's etcd, a copy at an equal path and its original ended each other's epochs

Case: operator-site-etcd-equal-path. A model tester of the part `identity` suspected it by reading.

**Symptom.** Both runs reached epoch 260 within 30 s, and neither finished.

**Cause.** A copy took keys of its own only if its path differed.

**Fix.** The location in a node's state includes the name and the address of its machine. A `--checkpoint-directory` is on no machine, so
its path alone still counts.

**Test.** The case.

**Cost.** A resume on other hosts leaves two more keys in the site's etcd, and does not use the record there in place of an absent node.

## A resumed `cp -al` copy changed the result of its original

Case: restores-hard-link-copy-changes-original. Found by a model tester of the part `restores`.

**Symptom.** The original read the value that the copy had written to `counter.txt`.

**Cause.** At its end, a run writes a changed file back to its inode, so that the other hard links get the content.

**Fix.** It does not if a former working directory of the run has that inode at the same relative path.

**Test.** The case.

**Limit.** The original does not know of its copies, and writes through as a program without Reprise does.

## A backup of a running case resumed without some outputs

Cases: restores-live-backup-lacks-outputs, restores-removed-outputs-are-no-backup. Suspected by a model tester of the part `restores`.

**Symptom.** The backup had copied `out/` before some outputs were written, and the run directory after their checkpoint. The resume ended with status 0 without them.

**Cause.** A missing output counts as one that the user has removed.

**Fix.** A removal sets the directory's modification time, and a backup keeps it. For each directory the journal records the last creation of an output, and the last one
before a checkpoint. `reprise run --resume` fails if such an output is missing, the directory is older than it, and the directory has the run's first output.
The backup lacks the data, so a refusal is the only right result.

**Rejected.** Checking in the file server: by then the nodes have created or removed hidden directories there. A record for each output: a symbolic link with a path
takes a disk block. An extended attribute on the directory: `rsync -a` and `tar` drop it.

**Later.** A [log of publications](bugs-copies-and-backups.md#the-check-of-a-backup-missed-outputs-and-refused-a-directory-that-was-no-backup) has replaced these records. That entry lists what stays unnoticed.

**Cost.** One symbolic link is replaced for each created output, and each directory keeps two.

## A resume read an output from another time than its checkpoint

Cases: restores-live-backup-mixes-times, restores-replaced-output-differs-outside-samples. Suspected by reading, and reproduced by the model that fixed them.

**Symptom.** After a backup had copied the outputs before a checkpoint and the node directories after it, `main` read the older version, with status 0.
So did a resume after a copy of the run directory had changed one byte of a file or a store.

**Cause.** The journal had only samples, of about 1,000 outputs, and used them only if they were of the checkpoint's own version.

**Fix.** The node that writes an output hashes all of it, and the journal keeps one record for each path: the hash, and the positions at which it
held. After `--resume`, rank 0 compares an output at its first read. A record of other positions shows that the journal is from another time.
The run stops and names the file, since the backup does not hold the right version.

**Rejected.** Comparing all outputs at the resume, which would read terabytes. Hashes in the checkpoint, which would grow with each path.

**Open.** An output that is never read again is checked only by [the time of its directory](bugs-copies-and-backups.md#the-check-of-a-backup-missed-outputs-and-refused-a-directory-that-was-no-backup).
Not compared by content either: a renamed output, a file that is opened for reading and writing, the location `local`, and
on several machines an output outside the working directory.

**Cost.** Each output is read once more, by its writer or after a delivery by rank 0. Each output path takes one symbolic link in `file-versions/`. One member in the reports between nodes.

## A moved case forgot its files outside the working directory

Cases: restores-moved-case-repeats-log-rows, restores-moved-case-accepts-changed-input. Found by a model tester of the part `restores`.

**Symptom.** `../log.txt` got its first rows twice, and a changed `../out/latest.txt` was accepted.

**Cause.** The journal and the input records keep a path outside the working directory as an absolute one.

**Fix.** Both know the former working directories. Each such entry also counts for the path at the same distance from the present one. The
program uses only one of the two, so nothing has to decide how it spelled the path.

**Regression.** The first version took any file at the new path for the run's. When only the working directory had moved, it replaced an
unrelated `../log.txt` (requeues-moved-directory-replaces-parent-log, found by a model tester of the part `requeues`). An entry now moves only if
the run's marker is beside the new path, one of the two paths is missing, or one content continues the other. A copy also cleans up nothing in
its original (requeues-copy-deletes-directory-of-original), and compares an input there only if the program reads it
(requeues-copy-depends-on-input-of-original, requeues-copy-of-copy-is-refused).

**Second regression.** That comparison used only the file of the first case, so a copy of a resumed copy was refused again if the program
rewrites the file (requeues-copy-of-copy-is-refused, found by CI). It now also uses each case to which the entry has moved before.

**Tests.** The cases.

**Rejected.** Storing every path as a relative one, which breaks an absolute path in a moved case instead.

**Limit.** Checkpoints of 0.4.0 do not name their working directory, so only their journal is translated.

**Cost.** Each checkpoint has the working directory's path.

## A restored run directory read an output from after its checkpoint

Case: restores-run-directory-backup-reads-later-output. Found by a model tester of the part `restores`.

**Symptom.** `main` read the `out/latest.txt` of step 20 at step 15, with status 0.

**Cause.** An output on a shared file system has no record. A resume took the real file unless its own journal knew of a later one, and the
backup's journal did not.

**Fix.** Rank 0 keeps a hash of samples of each output that it publishes, in one of 1,024 slots. After `--resume`, an output that differs
counts as lost, so a read stops the run and names it.

**Test.** The case.

**Rejected.** Comparing times: an equal copy has a later one, and so has an output that was published again with equal content. Hashing
whole outputs: every byte would pass through rank 0.

**Later.** [Hashes of whole outputs](bugs-copies-and-backups.md#a-resume-read-an-output-from-another-time-than-its-checkpoint) have replaced the samples.

## With a site's etcd, a backup that lacked one node's directory could not be resumed

Case: restores-site-etcd-outdates-restored-backup. Found by a model tester of the part `restores`.

**Symptom.** The run took etcd's later record, and waited for ever for its files.

**Cause.** That record counted whenever the disks could not rule out a newer checkpoint.

**Fix.** It does not count if all nodes are present, a quorum has a checkpoint, and no node has been in its epoch. No disk can then have its
files. The run warns as it does without the site's etcd.

**Test.** The case.

## A backup that was unpacked over its case resumed the later checkpoint with the backup's files

Case: restores-unpacked-backup-resumes-later-state. Found by a model tester of the part `restores`.

**Symptom.** The run continued from step 20 and read the `out/latest.txt` of step 10, with status 0.

**Cause.** tar replaces files and removes none. The later commit record has another name than the backup's, so it stayed and won.

**Fix.** The journal's entries are one file, which tar does replace. A note of each claim has its own name, and stays. If the checkpoint's
epoch has that note but no entry, the resume is refused. The entries are synced before each commit, so a power loss cannot cause that.

**Test.** The case, which accepts the refusal: the directory holds two states, and only the user knows which is meant.

**Cost.** One fsync and one symbolic link for each epoch.

## A run hung once a copy of its run directory was resumed beside it

Case: sites-copy-hangs-concurrent-original. Found by a model tester of the part `sites`. A regression against 0.4.0, where both wrote to one journal in the same epoch.

**Symptom.** The original stopped at its next file change outside tasks, without a message.

**Cause.** With the run directories on another file system, both use the journal in the working directory. The copy claimed a later epoch there, which fences the original.

**Fix.** A resuming launcher locks that journal. If the lock is held, it continues with a fork, made of hard links.
The run directory records its name, and a file in the working directory repeats that for nodes with an empty disk.

**Failed attempt.** Forking for every copy. The original then lost the outputs that the copy had replaced (operator-run-directory-copy-loses-versions).

**Second failed attempt.** Naming the fork by the path of the run directory alone. A later copy at that path took the stale fork, and repeated file operations
(quorums-new-copy-uses-stale-fork, found by a model tester of the part `quorums`).

**Not covered.** `reprise node`, whose nodes may have different run directories: it neither forks (sites-node-copy-hangs-concurrent-original, which is expected to fail), nor removes the stale file of a deleted copy; a file system without locks.

**Cost.** If the original is the one that forks, `--overwrite` leaves the earlier journal.

## A copy of a case removed the staged outputs of another running copy

Case: sites-copy-removes-staged-outputs. Found by a model tester of the part `sites`. It fails on 0.4.0 too.

**Symptom.** Two ensemble members wrote to one directory. After a recovery of one, the other ended with status 1.

**Cause.** A new epoch removes the temporary directories of earlier ones. It recognized them by the run id, which copies share.

**Fix.** They are named by the id of the command. An epoch removes those of the commands in its own history, and those of 0.4.0.

**Cost.** One member in the configuration of a program.
