# `--overwrite` of a run directory removed the journal of its copy

Cases: finals-overwrite-removes-fork-of-second-copy, and finals-overwrite-removes-journal-of-unused-copy, which is expected to fail. Found by a model tester of the part `finals`.

**Symptom.** The copy's next extension repeated its renames, and overwrote a file of the user with status 0.

**Cause.** If the run directory is on another file system, the journal is in the working directory. A copy shares that journal, or the fork of its source, and `remove_journals` deleted it.

**Fix.** A copy leaves a symbolic link to itself in the journal that it uses. `remove_journals` keeps a journal while such a copy exists and still selects it.

**Rejected.** A fork for each copy: [the original then loses the outputs that the copy replaces](bug-sites-copy-hangs-concurrent-original.md).

**Open.** Nothing records a copy that has never been resumed, or has been moved since. Keeping every journal would leave all versions of each overwritten run in the working
directory. A refusal of the copy's resume would also hit a working directory that the user has emptied, where repeating the file operations is right.

**Cost.** If the copy is then deleted without `--overwrite`, the journal stays.
