# More wrong uses of the files of tasks

**Found by** a model acting as a tester of 54ea8bbb. The cases are `updates-NAME`. The causes of the open ones come from reading, and none has had an attempt.

## Fixed regressions

| Case | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `branch-gets-sizes-of-other-branch` | A recovery in a branch regenerated a log with an earlier branch's file sizes | The log of sizes and removals had no epoch | Each event has one, and a repeat skips those of other branches |
| `inherited-descriptor-counts-twice` | A counter was 20 instead of 14 | The watch of a descriptor's first read does not survive `exec` | A task's descriptor above 2 that survives it counts as read, so the recovery stops. That also stops a command that only writes through one |

Two wrong guesses for the second: that the shell duplicates the descriptor, and that `prepare_inherited_descriptors` precedes `execve`. Neither change had an effect.

## Open

| Case | Effect | Cause |
| --- | --- | --- |
| `size-from-other-node-differs` | Wrong answer | Rank 0 logs a size only for the files of its own tasks |
| `task-directories-vanish-from-listing` | Wrong answer | A repeated listing restores each missing name as a regular file |
| `repeated-listing-lacks-task-file` | Wrong answer | A listing after the checkpoint is not restored, although a later task has removed a file |
| `child-cannot-write-to-opened-file` | Lost writes, without a fault | A task's deferred descriptor stays read-only when it is passed to a command |
| `rotation-by-main-stops-recovery` | Stop | The writer ignores the logged removals |
| `branch-stops-at-marker-of-other-branch` | Stop, and a **regression** | The notes of a first use have no epoch, and their first value stays. The fix that brought them stays, since the loss that it prevents is worse |
