# Without automatic checkpoints, a spare's hanging disk blocks a requested one

Case: disks-hung-disk-blocks-requested-checkpoint. Found by a model tester of the part `disks`.

**Symptom.** With `--checkpoint-interval 0`, `request_checkpoint` is never acknowledged.

**Cause.** Agents test their disks with a periodic write only if the run has automatic checkpoints.

**Fix.** None yet, and none was tried. The write could also run while a checkpoint waits.
