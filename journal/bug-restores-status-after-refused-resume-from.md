# After a refused `--resume-from`, `status` named that checkpoint as the last one

Case: restores-status-after-refused-resume-from. Found by a model tester of the part `restores`.

**Cause.** `CheckpointCommitter` set the acknowledged task count from the chosen checkpoint before the fast-forward had matched it.

**Fix.** The count is that of the last commit. A resume commits its checkpoint again once the program has matched it.

**Cost.** During the fast-forward of `--resume-from`, `status` still names the newest checkpoint, which is the one that `--resume` would take.
