# An extended run loaded a store from after its checkpoint

Cases: `files-extended-run-loads-later-store`. Found by a model tester of the part `files`.

## How it showed

A run was extended from the checkpoint before its final save. It rolled back to `restart.zarr`, and got that final
state, with status 0.

## Cause

A replaced output was kept only if the earlier run had used it, but an extension or a branch makes other calls.

## Fix

`CheckpointOutputs` gives each checkpoint a directory in the journal. Before an output replaces a different one of the
run, the old one is hard-linked into the directory of each checkpoint that lacks an entry for the path. A new epoch puts
the entries of its checkpoint back, unless the catalog has copies of that version. The directories go with their
checkpoints.

## Test

The case, `ABranchReadsTheVersionsOfItsCheckpoint` and `OnlyKeptCheckpointsKeepReplacedOutputs`.

## Cost

A request to the agent for each published output and each checkpoint. An overwritten output occupies its space once more
for each kept checkpoint.

## Other attempts, and what remains

The first check of lost versions also stopped an `open` with `O_EXCL`, which reads nothing. A random campaign found that.

Keeping a version on a nearly full disk could leave no space for the next one, so it then gets an empty entry too.

Keying the entries by the position of the replacement fails when two branches replace a path at different positions.

A version on another file system than the journal is not copied, since that would fill the run directory's disk in every
run. Its entry is empty, and a read of it stops the run. If a later version overtakes the checkpoint's before that is
published, the entry holds an older version, and this is not detected. Outputs that `local` publishes on separate disks
have no entries.
