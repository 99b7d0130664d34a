# A power loss kept a change and lost what it depended on

An fsync was missing between two dependent writes.

## A resume after a stop and a power loss was refused

Cases: `history-power-loss-after-stop-refused`. Found by a model tester of the part `history`.

### How it showed

The run took the loss of its own unsynced rows for an edit.

### Cause

The hash of the final content was durable before the content.

### Fix

The file is synced first.

### Test

The case.

### Cost

One `fsync` for each continued input at the end of a run.

## A power loss emptied a file that the layer had replaced by a copy

Cases: `history-power-loss-empties-continued-file`, `history-power-loss-recovery-undoes-fsync`. Found by a model tester
of the part `history`.

### How it showed

On XFS, a continued history and a synced restart file had 0 bytes.

### Cause

A copy was renamed over a durable file without an `fsync`.

### Fix

A copy that replaces a file, and a backup, are synced first.

### Test

The cases.

### Cost

That `fsync`, also for each file that a recovery installs.

## A power loss emptied a renamed output

Cases: `history-power-loss-empties-renamed-output`. Found by a model tester of the part `history`.

### How it showed

An output that `main` had read and renamed on another file system had 0 bytes.

### Cause

The rename copied the journal's version back without an `fsync`, and removed the durable file.

### Fix

That copy is synced.

### Test

The case.

### Cost

That `fsync`.

## A power loss emptied status.json

Case: history-power-loss-empties-status. Found by a model tester of the part `history`.

**Symptom.** `reprise status` denied the run, and the requeued job failed.

**Cause.** The file is replaced at every checkpoint without an fsync.

**Fix.** `status` falls back to the agents' states, and the batch script also asks for the checkpoints. An fsync would delay every
checkpoint, since printed lines wait for the same thread.

**Tests.** The case, and `StatusSurvivesTheLossOfItsFile`.

**Cost.** That status has no list of nodes, and `collect` then needs `--hostfile`.

## A power loss kept a change and lost its entry in the journal

Cases: `history-power-loss-listing`, `history-power-loss-exclusive-create`, `history-power-loss-task-input-replaced`.
Found by a model tester of the part `history`.

### How it showed

After `--resume`, listings had later files, an exclusive creation failed, and inputs of tasks were gone.

### Cause

The journal was synced before a change only if rank 0 had looked up that path, and never for an exclusive creation.

### Fix

It is also synced if the directory was listed, if the file exists, or if the creation is exclusive. Only the removal of
unread files from a listed directory still waits for the next checkpoint.

### Test

The cases.

### Cost

One `fsync` for the first change of most paths, and for each output in a listed directory.

## A power loss loses lines of standard output

Case: history-power-loss-stdout. Found by a model tester of the part `history`.

**Symptom.** After the coordinator's machine lost power, the lines that it had printed were in no `node-INDEX/stdout`, although they preceded an acknowledged checkpoint.

**Cause.** The count of printed lines was synced, and the lines were not. `reprise run > log` had the same gap.

**Fix.** `reprise node` syncs its copy, and a standard output that is a regular file, before it confirms a batch of lines. A launcher syncs before each commit and at its
end. Its record names the file's size, so after a power loss a resume notices a shorter file, and prints again from the checkpoint.

**Tests.** The case, and `PrintRecord.*`.

**Cost.** One or two `fsync` calls for each batch under `reprise node`, off the agent's main thread, and one for each checkpoint under a launcher.

**Rejected.** A sync for each batch in the launcher too is simpler, but makes a model that prints every step sync a shared file system all the time.

**A mistake of the first fix.** A rotated log is a shorter file too, so its lines were repeated (scripts-rotated-log-repeats-lines, found by a model tester of the part `scripts`).
The record now names the inode.
