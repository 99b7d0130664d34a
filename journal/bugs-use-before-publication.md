# Code used an output before its publication

A task, a thread or a process read or changed the path of an output without the wait that the issuing thread makes.

## `shutil.rmtree` refused the directory of an output

Cases: adapters-rmtree-refuses-output-directory, versions-directory-lookup-hangs. Found by a model tester of the part `adapters`. 0.4.0 has it too.

**Symptom.** Soon after a launch, `rmtree` took the output's new directory for a symbolic link.

**Cause.** Rank 0 saw a proxy until the task had created the real directory, so the inode changed between `lstat` and `open`.

**Fix.** A look-up or an `open` of such a directory on rank 0 creates it.

**Failed attempt**, found by a model tester of the part `versions`. Rank 0 first waited for the outputs below it. The other nodes did not, so the run hung
if they next polled for a file.

**Cost.** The directory remains if its only launch is skipped and the program has looked at it.

## A task's use of one version of an output was attributed to a later one

Cases: adapters-task-lookup-hides-earlier-output, adapters-task-read-store-not-kept, adapters-task-lookup-loses-checkpoint-output.
Found by a model tester of the part `adapters`. 0.4.0 has only the first.

**Symptoms.** Each task continued a history if that existed, and only the last row remained, with status 0. A recovery lacked an input store.
A run without faults stopped because it had not kept a version.

**Cause.** A task's look-up of an earlier version marked the path as used. The next launch therefore added the latest version to the journal, with the state of the
real file and without content, although it might be unpublished. Later tasks took that entry.

**Fix.** The use of a version that a launch has superseded marks nothing. A look-up by `main` also leaves an entry without content, so after
a restart with synchronous outputs a task reads the real file if that is still the entry's inode.

**First attempt.** Ignoring the mark of any unpublished version would have ignored that of `load_fields` too.

**Cost.** None.

## A task did not see the mode that `main` had given to an output

Case: adapters-task-misses-mode-of-output. Found by a model tester of the part `adapters`. A regression against 0.4.0.

**Symptom.** `main` changed an output's mode, launched a task that looked at it, and launched the next version. The task saw the first mode.

**Cause.** The changed mode is that of the real inode, and the journal had kept the version without a link to it.

**Fix.** A launch keeps that link if the program has changed the attributes of the version that it replaces.

**Cost.** The space of that version until the next checkpoints.

## The run hangs if a thread of `main` reads an output directly after a resumed checkpoint

Case: branches-thread-reads-output-hangs. Found by a model tester of the part `branches`.

**Symptom.** On two nodes, the restart for synchronous outputs made no progress.

**Cause.** Rank 1 returned from its first wait with a restored value, while its identity report still waited for a connection. It then joined
a thread that waited for rank 0, which waited for that report. The tester's reading, a wait for outputs, was wrong; the stacks showed this.

**Fix.** The first wait of an epoch on another rank than 0 also waits until its messages are sent.

## A directly started program read the previous job's output

Cases: `clients-plain-run-stale-output`, `reports-direct-start-stale-store`. Found by a model tester of the part
`clients`.

### How it showed

Started as `./program`, `main` read the old file after the launch that replaces it.

### Cause

The wait was in the preloaded library, which only an agent loads.

### Fix

Nothing can detect a conflict there, so a direct start has synchronous outputs: see
bugs-use-before-publication.md#a-task-read-a-stale-version-of-an-earlier-tasks-output.

### Test

The cases.

### Cost

In a direct start, each launch with an output and each `save_fields` waits for all earlier tasks and for its file.

## A task read a stale version of an earlier task's output

Cases: `clients-task-misses-earlier-output`, `files-task-reads-output`. Found by a model tester of the part `clients`.

### How it showed

A task opened the declared output of an earlier launch, and got the previous version or none, even with `--sequential`.

### Cause

Only the issuing thread waited for a publication. A task cannot: it may occupy the only worker, or the thread that
confirms outputs.

### Fix

The only safe place to wait is the launch, where a sequential run writes the file. With `are_outputs_synchronous`, a
launch with an output returns when rank 0 has published it, and rank 0 keeps each replaced version while a checkpoint
needs it. The option is off at first. When a task uses an output, the server ends the epoch before it answers, and the
agents restart from the last checkpoint with the option. It then stays on, also at `--resume`. `--sequential` always has
it.

Without a shared working directory, such a task stops the run, as the program's own read does.

### Test

The cases, and `OutputOrderTest`.

### Cost

One recovery, and from then on a barrier for each output. Other programs keep their asynchronous outputs. A program that
ordered the read by a `stat` has that recovery too, since its versions were not kept for repeats.

### Rejected and left open

One flag for the run is simpler than a set of task types, each of which would cost a recovery. A note in the journal
would not reach separate disks, so the flag travels in the run's history.

Open: [a task's listing](bugs-skipped-outputs.md#a-tasks-listing-had-the-output-of-a-skipped-launch) can have the outputs of skipped launches. With `--output-location local`
or outside the working directory, a task on another machine reads a leftover file of the same name.

## A store inside the previous one ended the run

Cases: `files-output-inside-store`. Found by a model tester of the part `files`.

### How it showed

`save_fields` to `day.zarr` and then to `day.zarr/tracers` failed.

### Cause

Only the versions of one path were ordered. The inner output created the outer directory before that store was
published.

### Fix

Such a launch asks for synchronous outputs: see bugs-use-before-publication.md#a-task-read-a-stale-version-of-an-earlier-tasks-output.

### Test

The case.

### Cost

One recovery, and a barrier for each later output.

## Outputs went to the directory that a symbolic link named later

Cases: `files-output-through-changed-symlink`. Found by a model tester of the part `files`.

### How it showed

The program pointed `current` at each month's directory and launched tasks that wrote there. Nine of twelve files were
lost, with status 0.

### Cause

The real link was resolved when the task ran, and again at the publication.

### Fix

Rank 0 changes a link only after the outputs that were declared through it are published. If the program has created the
link, the launch also resolves it, so that the checkpoint records the real path.

### Test

The case, and `AnOutputKeepsTheTargetOfItsLinkInARecovery`.

### Cost

A change of such a link waits for the earlier outputs.

### Rejected and left open

A link that the run has found is not resolved at the launch, because it may lead to another place on each machine.

## Making a directory read-only ended the run

Cases: `files-read-only-directory-before-publication`. Found by a model tester of the part `files`.

### How it showed

`chmod` of a directory was followed by "cannot publish output file".

### Cause

The change did not wait for the outputs below it.

### Fix

On rank 0, it does.

### Test

The case.

### Cost

That wait.

## Another thread or process got a stale output, or hung

Cases: `files-thread-reads-stale-output`, `clients-pool-reads-output-hang`. Found by a model tester of the part `files`.

### How it showed

A thread read the previous version of an output. A pool that the program waited for hung for ever.

### Cause

Only the issuing thread runs the event loop. Other callers took any file at the path, or waited for one while that
thread waited for them.

### Fix

Such a call asks for synchronous outputs: see bugs-use-before-publication.md#a-task-read-a-stale-version-of-an-earlier-tasks-output. If no file had the path before,
the call first waits for 2 s, since a file that appears there must be the right version.

### Test

The cases, and `OutputOrderTest`.

### Cost

One recovery, and a barrier for each later output.

## Removing a directory that was created for an output diverged

Cases: `layer-removed-output-directory-diverges`. Found by a model tester of the part `layer`.

### How it showed

`shutil.rmtree` got `ENOENT` on a node that was behind rank 0.

### Cause

Whether such a directory counts as an original depends on whether a task has created it by the time that a node looks.
Rank 0 took it for its own change, and removed it without an entry in the journal.

### Fix

A directory that holds declared outputs stays in a view until the program removes it.

### Test

The case.

### Cost

A directory of outputs that the user removes during the run still seems to exist.

### A first attempt

It marked the directory only if it existed at the launch, and still failed in 2 of 10 runs: the task could create it
between two looks of the server. The directory now counts if it has existed at any look.

## After a resume, an intact output counted as another version

Cases: models-resume-refuses-index-outputs, restores-resume-refuses-skipped-output. The first was found by a model tester of the part `models`, and the
second by the model that fixed it. Both are regressions against 0.4.0, from [restores-live-backup-mixes-times](bugs-copies-and-backups.md#a-resume-read-an-output-from-another-time-than-its-checkpoint).

**Symptom.** A read of the output of any point but the first of an index launch stopped the run. So did a read of a path whose last task was skipped.

**Cause.** The journal's record has the position of the task that wrote the file, and was compared with the position of the path's last launch.

**Fix.** The view has the position of the point that writes each path, and knows whether the launch has a predicate. An earlier record of such a path is accepted.

**Cost.** A further kind of declaration in loop state. A backup that is older than its checkpoint goes unnoticed for the output of a predicated launch.
