# A backup without any output resumed

Case: admin-live-backup-without-outputs-resumes. Known as a precondition, and shown by a model acting as a tester.

**Cause.** An empty directory that is older than its missing outputs also exists in a new case that starts from a copy of the run directory, so it was no evidence.

**Fix.** It is evidence if the working directory has the path at which the run has last used its journal. Archiving changes the directory's time, and a new case has another path.

**Cost.** A case that is built again at the same path with `cp -a` needs `touch` on its output directory, or `--accept-changed-program`.

**What remains.** A backup without outputs that is restored at another path (restores-moved-backup-without-outputs-resumes) equals that new case, which restores-removed-outputs-are-no-backup demands to resume.

The modification time of the empty directory could serve as a fingerprint, since `cp -a` keeps it. But the open case makes exactly the calls of a user who keeps a template of a case, clones it with `cp -a`,
and continues a run there from a copy of its run directory. The two trees are equal in every byte and time, so any stop also refuses that user. The resume itself removes nothing, and the copies of
published outputs are released, so it cannot restore them either.
