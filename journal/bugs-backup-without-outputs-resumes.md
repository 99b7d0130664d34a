# A backup without any output resumed

Case: admin-live-backup-without-outputs-resumes. Known as a precondition, and shown by a model acting as a tester.

**Cause.** An empty directory that is older than its missing outputs also exists in a new case that starts from a copy of the run directory, so it was no evidence.

**Fix.** It is evidence if the working directory has the path at which the run has last used its journal. Archiving changes the directory's time, and a new case has another path.

**Cost.** A case that is built again at the same path with `cp -a` needs `touch` on its output directory, or `--accept-changed-program`.

## At another path

Case: restores-moved-backup-without-outputs-resumes. Such a backup looks like a new case with an older, empty directory, which restores-removed-outputs-are-no-backup demands to resume.

**Fix.** `cp -a` and `tar` keep the directory's time, so that is a fingerprint. The log of publications has the time that each output directory had before the run, or its birth if the run has created it.
Each node notes it before its first launch with an output there, since the staging of any node changes it.

**Cost.** A user who clones a template with `cp -a`, runs it, and continues that run in a second clone has a tree that equals the backup in every byte and time. That was the reason to leave the bug open. But this user gets a refusal that names
the remedy, and the other one got a case without its outputs. One note for each output directory, and every node opens the journal at its first output.

**What remains.** A backup that was taken before the output directory existed (restores-backup-without-output-directory-resumes). Its tree is a run directory beside the inputs, which is exactly what a user has who continues
a run in a new case. The only directory that could have evidence is the case's own, whose time the copy of the run directory sets.

## An earlier version in a later directory

Case: restores-backup-has-stale-output. A backup that had copied a file before its directory resumed with that version, unless the program read it. A file whose time lies between the first and the last publication
of its path, and whose hash differs from the checkpoint's, is now refused. A user's own file from that period is refused too, until `touch` or `--accept-changed-program`.
