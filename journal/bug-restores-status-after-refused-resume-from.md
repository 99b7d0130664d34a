# After a refused `--resume-from`, `status` names that checkpoint as the last one

Case: restores-status-after-refused-resume-from, which is expected to fail. Found by a model tester of the part `restores`.

**Cause.** By reading: `CheckpointCommitter` sets the acknowledged task count from the chosen checkpoint before the fast-forward has matched it.
The log and the election use the same count.

**Fix.** None, and none was tried. `reprise checkpoints` is right.
