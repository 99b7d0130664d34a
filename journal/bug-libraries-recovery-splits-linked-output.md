# After a recovery, a hard link to an output is a separate file

Case: libraries-recovery-splits-linked-output, which is expected to fail. Found by a model tester of the part `libraries`.

**Symptom.** Both names have the right content, but a later `chmod` through one misses the other.

**Cause.** By reading: the new rank 0 installs the link from the journal's copy, and not from the published output.

**Fix.** None, and none was tried.
