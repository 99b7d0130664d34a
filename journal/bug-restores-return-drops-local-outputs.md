# Under `local`, a kept checkpoint has no outputs of its own

Cases: restores-return-drops-local-outputs, restores-local-resume-from-keeps-later-outputs. Found by a model tester of the part `restores`.

**Symptom.** After `--resume-from`, `collect` exited with 0 although files were missing or had a later version.

**Cause.** Only the newest checkpoint's catalog kept copies, and `file-versions/` has only what rank 0's machine publishes.

**Fix.** A named checkpoint keeps its own catalog. When a run goes back, the checkpoints that it leaves keep the catalog that was the newest.
Garbage collection and the repair at a restart cover those too.

**Cost.** A named checkpoint keeps the copies of outputs that were later overwritten or removed. A manifest grows by the segments of each.

**Rejected.** A catalog for every kept checkpoint would keep each overwritten version for one more interval in every run. So a return to an
older automatic checkpoint still has no version of an output that was overwritten since.
