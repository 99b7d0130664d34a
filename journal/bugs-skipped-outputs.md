# The view assumed that a predicated launch had written its output

The file server does not know the value of a predicate. See [the decision](skipped-outputs.md).

## A recovery saw a later file at the path of a skipped output

Case: adapters-skipped-output-recovery-sees-later-file. Found by a model tester of the part `adapters`, as adapters-skipped-output-recovery-appends-twice and
-reads-later-output. 0.4.0 has it too.

**Symptom.** The first launch with a path was skipped, and `main` or a later task then changed that path. After a kill, `main` and tasks read the later content, or an append was applied twice.

**Cause.** The version of a skipped launch is the real file. The repeat put the original back only if the kind or the mode differed, and the journal had no entry for an absent one.

**Fix.** Before a predicated launch, rank 0 also restores an original whose size or time differs. It records the absent original when `main` finds no file after a skipped launch.
With synchronous outputs, which tasks need for a read, it removes the output that a failed epoch has created there.

**Cost.** One more journal entry for each such path that `main` looks up.

**Open case.** versions-second-skipped-output-appends-twice, found by a model tester of the part `versions`. If a launch with that path was also skipped before the checkpoint, the previous
version is that launch's, which the journal does not have. No fix was attempted.

## A task's listing had the output of a skipped launch

Cases: adapters-task-lists-skipped-output, streams-task-listing-stops-at-predicated-output,
and adapters-task-lists-skipped-output-of-other-machine.
Found by a model tester of the part `adapters`. A regression against 0.4.0.

**Symptom.** A task counted one dump, although the predicate of its launch was false. The status was 0.

**Cause.** A task's listing took the declared outputs from the view, so that it needed no synchronous outputs. The view does not know the value of a predicate.

**Fix.** The listing resolves the output of a predicated launch as a look-up does, which restarts the run with synchronous outputs.

**Cost.** That recovery, also for an import in a task if the directory is on Python's search path.

**Mistake of the first fix**, found by a model tester of the part `streams`. On separate disks, that look-up stopped a task that only listed its inputs.
A machine without rank 0's directory now lists the declared outputs.

Such a machine now gets [notes of rank 0](open-rows-on-outputs.md) for the predicated ones.

## With `local`, a task cannot read an output after a skipped launch with its path

Case: delivery-local-task-refuses-skipped-output, which is expected to stop. A cost of the fix of
[delivery-local-task-reads-leftover](bugs-local-outputs.md#with-local-a-task-read-a-leftover-file-instead-of-an-output).

**Symptom.** The run stops with the error for an output that the task's machine does not have, although that has the last version.

**Cause.** Only rank 0's catalog knows whether a predicated task has written the path on another machine.

**Fix.** None. Rank 0 would have to send the position of the last version to all machines before the next launch.

**Rejected.** Accepting an earlier version after any predicated launch gives a wrong answer if its task has run elsewhere.

## A new rank 0 lost what `main` had left at the path of a skipped task

Cases: delivery-skipped-task-drops-renamed-output, delivery-skipped-task-stops-takeover, delivery-skipped-task-chains. Found by a model tester of the part `delivery`.

**Symptom.** On separate disks, a predicated task declares a path and does not run. After a takeover, an output that `main` had renamed to
that path was missing with status 0. If `main` had written the file and renamed it after the launch, the run stopped.

**Cause.** A declaration replaces the entry of its path in the view, which does not know whether the task runs. Only a written file
was kept behind it, and only while it had that path.

**Fix.** `OutputHistory` keeps whatever the declaration hides: a written file, a renamed or linked output or original, or a removal. The catalog
says whether a task has written the path since. When the program renames or links the path, rank 0 compares the inode and time with those at the
launch, and records a skipped version in the checkpoint. The further paths of such a version get the hidden content.

**Test.** The cases. The third chains skips and renames of each kind through two takeovers.

**Cost.** A few bytes in each checkpoint for every such rename. A recovery on several machines also waits for the outputs if the program has
removed an original that a launch then declares.

**Rejected.** Waiting for the predicate at the launch would add a wait that earlier checkpoints lack. Undoing the declaration in the view needs
all nodes to agree, and they learn of a skip at different times.

## A skipped task's output path made a new rank 0 lose the program's file

Cases: `files-skipped-output-drops-program-file`. Found by a model tester of the part `files`.

### How it showed

`main` wrote `verdict.txt`, and a predicated task that never ran declared that path. After the loss of rank 0, no
machine had the file.

### Cause

The declaration replaced the view's entry and deleted the private copy. The view does not learn whether a task runs.

### Fix

On separate disks, the private copy stays behind the declaration. Rank 0 adds a record without content to the catalog,
which any real version of the path supersedes. A new rank 0 installs its copy if that record is still the last one.

### Test

The case, and `ANewCoordinatorInstallsTheProgramsFileOnlyIfAllItsTasksWereSkipped`.

### Cost

Each node keeps its copy of a program's file that a launch has replaced.

### Other attempts, and what remains

Installing the copy whenever the catalog has no version would be wrong for an output that the user has removed, that is
on a shared file system, or whose copies a success has released. A renamed output behind a skipped declaration is not
covered.

## After a skipped launch, a recovery saw what the failed epoch had done to the output

Case: models-skipped-output-repeats-file-change. Found by a model tester of the part `models`.

**Symptom.** A row was appended twice, a removed file was absent too early, and a rotated one had its successor's content, with status 0.

**Cause.** The publication of a later version keeps the file for the earlier checkpoints. A skipped task publishes nothing, and the journal's entry of its
version ends with the epoch.

**Fix.** When the program changes the path of a predicated launch, the real file is kept for the checkpoints before that launch. A recovery puts it back.

**Cost.** A hard link for each kept checkpoint.

## A branch finds another branch's output at the path of a skipped launch

Case: versions-branch-sees-output-at-skipped-path, which is expected to fail. Found by a model tester of the part `versions`. 0.4.0 has it too.

**Symptom.** A launch before the checkpoint was skipped, and only one branch wrote its path. Another branch finds that file, with status 0.

**Cause.** `FileView::is_created_later` takes the real file at a declared path for that launch's version. The [fix for repeated launches](bugs-skipped-outputs.md#a-recovery-saw-a-later-file-at-the-path-of-a-skipped-output) does not act in a fast-forward.

**Fix.** None was written. Hiding each file that `CreatedOutputs` attributes to another branch was rejected by reading: that also holds for an output which existed at the
checkpoint and was overwritten with equal content, for which no version is kept. The view would have to learn from the checkpoint which launches were skipped.
