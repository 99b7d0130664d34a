# After a takeover, a second recovery listed a later output

Case: registers-second-recovery-lists-rewritten-output. Found by a model tester of the part `registers`. 0.4.0 has it too.

**Symptom.** On separate disks, a fast-forward on the new rank 0's machine listed a path before its first launch, with status 0.

**Cause.** The second declaration of a path forgot that its original was absent. The takeover therefore added no entry to the new machine's journal, and the restored output counted as an original.

**Fix.** A declaration that replaces an output keeps the attributes of the original.
