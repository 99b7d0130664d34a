# A power loss kept a change and lost its entry in the journal

Cases: `history-power-loss-listing`, `history-power-loss-exclusive-create`, `history-power-loss-task-input-replaced`.
Found by a model tester of the part `history`.

## How it showed

After `--resume`, listings had later files, an exclusive creation failed, and inputs of tasks were gone.

## Cause

The journal was synced before a change only if rank 0 had looked up that path, and never for an exclusive creation.

## Fix

It is also synced if the directory was listed, if the file exists, or if the creation is exclusive. Only the removal of
unread files from a listed directory still waits for the next checkpoint.

## Test

The cases.

## Cost

One `fsync` for the first change of most paths, and for each output in a listed directory.
