# A backup without any output resumed

Case: admin-live-backup-without-outputs-resumes. Known as a precondition, and shown by a model acting as a tester.

**Cause.** An empty directory that is older than its missing outputs also exists in a new case that starts from a copy of the run directory, so it was no evidence.

**Fix.** It is evidence if the working directory has the path at which the run has last used its journal. Archiving changes the directory's time, and a new case has another path.

**Cost.** A case that is built again at the same path with `cp -a` needs `touch` on its output directory, or `--accept-changed-program`.

**What remains.** A backup without outputs that is restored at another path (restores-moved-backup-without-outputs-resumes) equals that new case, which restores-removed-outputs-are-no-backup demands to resume.
