# A resumed copy of a case changed the result of the original

Case: operator-copied-case-shares-journal. Found by a model tester of the part `operator`.

**Symptom.** The original read the copy's version of an input, and ended with status 0.

**Cause.** An interrupted run leaves an absolute link to its journal, and the copy followed it.

**Fix.** A journal records its own path. At another path it marks itself as a copy, and then neither side follows a link to the
other. Files that a run changes in place are separated from their hard links first.

**Tests.** The case, `AHardLinkBackupKeepsItsRecord` and `AHardLinkBackupOfALiveRunKeepsItsRecord`.

**Cost.** One `stat` for each write of a state file or a journal entry.

**Limit.** If the journal lives in the working directory, because the run directory is on another file system, a copy of the run
directory alone still shares it. See [bug-operator-run-directory-copy-blocks-original.md](bug-operator-run-directory-copy-blocks-original.md).
