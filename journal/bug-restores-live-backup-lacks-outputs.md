# A backup of a running case resumed without some outputs

Cases: restores-live-backup-lacks-outputs, restores-removed-outputs-are-no-backup. Suspected by a model tester of the part `restores`.

**Symptom.** The backup had copied `out/` before some outputs were written, and the run directory after their checkpoint. The resume ended with status 0 without them.

**Cause.** A missing output counts as one that the user has removed.

**Fix.** A removal sets the directory's modification time, and a backup keeps it. For each directory the journal records the last creation of an output, and the last one
before a checkpoint. `reprise run --resume` fails if such an output is missing, the directory is older than it, and the directory has the run's first output.
The backup lacks the data, so a refusal is the only right result.

**Rejected.** Checking in the file server: by then the nodes have created or removed hidden directories there. A record for each output: a symbolic link with a path
takes a disk block. An extended attribute on the directory: `rsync -a` and `tar` drop it.

**Later.** A [log of publications](bug-exits-backup-advice-omits-outputs.md) has replaced these records. That entry lists what stays unnoticed.

**Cost.** One symbolic link is replaced for each created output, and each directory keeps two.
