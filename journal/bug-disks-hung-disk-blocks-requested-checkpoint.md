# Without automatic checkpoints, a spare's hanging disk blocks a requested one

Case: disks-hung-disk-blocks-requested-checkpoint. Found by a model tester of the part `disks`.

**Symptom.** With `--checkpoint-interval 0`, `request_checkpoint` is never acknowledged.

**Cause.** Agents test their disks with a periodic write only if the run has automatic checkpoints.

**Fix.** The program tells its agent before a checkpoint first touches the disk, and heartbeats pass that down the tree. The periodic write runs from then until the
end of the epoch.

**Rejected.** Writing in every run. One that never takes a checkpoint would restart from the beginning, or wait, because of a disk that it does not need.
