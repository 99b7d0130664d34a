# `--overwrite` of a forked run directory removes the journal of its copy

Case: finals-overwrite-removes-fork-of-second-copy, which is expected to fail. Found by a model tester of the part `finals`.

**Symptom.** The copy's next extension repeats its renames, and overwrites a file of the user with status 0.

**Cause, by reading.** A copy shares the fork of its source, which `remove_journals` deletes. Probably a regression of the names of forks.

**Fix.** None was attempted.
