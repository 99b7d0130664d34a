# The check of a backup missed outputs, and refused a directory that was no backup

Cases: exits-backup-advice-omits-outputs and exits-synced-directory-refuses-resume, found by a model tester of the part `exits`. The second is a regression of
bug-restores-live-backup-lacks-outputs.md. From the open items of that entry: restores-live-backup-has-earlier-version, restores-live-backup-lacks-directories, restores-live-backup-under-node.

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
