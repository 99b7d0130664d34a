# After a recovery, a hard link to an output is a separate file

Case: libraries-recovery-splits-linked-output. Found by a model tester of the part `libraries`.

**Symptom.** Both names have the right content, but a later `chmod` through one misses the other.

**Cause.** The new rank 0 installs the link from the journal's copy, and not from the published output.

**Fix.** A link, and its installation, start from a real name of the same version if that file has the version's content.

**Cost.** One comparison of the output with the journal's copy for each link.
