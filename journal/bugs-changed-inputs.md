# A changed input was accepted, or an unchanged one refused

The records of inputs lacked a use, or took the run's own change for the user's.

## `--accept-changed-program` also hid a log that a later takeover lost

Formerly `accepted-change-covers-takeover`.

Test: `AcceptingAChangedProgramDoesNotCoverALaterTakeover`. A model tester of the part `operator` suspected it by reading.

**Symptom.** In a command with that option, a new rank 0 on another disk continued a log without its earlier rows, with status 0.

**Cause.** The option disabled the comparison of continued files in every epoch of the command.

**Fix.** It does so only for a checkpoint of an earlier command.

## A recovery read an edited input that no checkpoint had yet

Cases: core-recovery-reads-edited-input, and core-recovery-accepts-own-changes for the changes that must not be refused. Found by a regression check, which
failed once on an overloaded machine. 0.4.0 has it too.

**Symptom.** A parameter file was edited during a run, and a node crashed. The lines before the crash had the old value and the rest the new one, with status 0.

**Cause.** Only checkpoints recorded inputs, and the load had delayed the first one. With `--checkpoint-interval 0` it shows every time. The same holds for any
file that is first read after the last checkpoint.

**Fix.** Each node appends the fingerprints of its inputs to `read-inputs/`. A later epoch of the same command compares what it reads, or misses, with its own
node's log, and in a local run with those of all nodes. It stops and names the file, as it does after a checkpoint. The executable is pinned, and a
file that a task changes without declaring it is no input, so neither is compared.

**Mistakes of the first fix,** found by a model tester of the part `endings`.

- A file that was missing from a listing, or for a task, left no record to compare (endings-recovery-misses-removed-input). An epoch now starts by looking for each
  logged file that its checkpoint lacks, unless the run has removed that file.
- An equal copy of a large file was refused, since only rank 0 hashed (endings-recovery-refuses-equal-large-input). On one machine, its first reader now does. On several,
  that would read a shared file once for each, so the samples decide until the hash exists.
- A file that tasks passed between nodes without declaring it was refused if its content varied (core-recovery-accepts-own-changes, found by the author). Files that are newer than the epoch are no longer logged.

**Rejected.** Records in the agent's memory: the killed agent may be the only one whose task has read the file.

**Not covered,** until the next checkpoint: on several machines, a file that only another node's tasks have read; a store; a file that arrived during the epoch; a new directory, or a new file that is only listed or polled for; a power loss, since the log is not synced.

**Cost.** One `write` for each input. A recovery after such an edit now stops even if the edit does not affect the result.

**A file that was absent and now exists** (limits-recovery-finds-added-file). The log also has the paths that the program has not found. They are written when the
agent next reads its standard output, since only a printed line outlasts the recovery. A repeat that finds a regular file there stops. Paths are exempt if the run has created
them, if it has seen them appear, or if it has looked three times at one position and not passed that, so that a wait for a file survives a recovery (limits-recovery-accepts-expected-files).
At first the three look-ups alone sufficed, but one `np.loadtxt` makes as many (descriptors-single-read-counts-as-polling; a model tester of the part `descriptors`).
It also refused the run's own file in a directory that machines share without sharing the journal (descriptors-recovery-refuses-own-output; the same tester). On several machines,
only the working directory's own mount is now compared.
Hiding the file was rejected: a standby or a spare without the log would disagree with the other nodes, and rank 0 could replace the user's file.

**Open case.** limits-recovery-lists-added-file. Only a fast-forward repeats the recorded listings.

## A removed input of another node's task was not kept

Cases: `files-large-task-input-not-kept`, `files-input-on-other-file-system-not-kept`. Found by a model tester of the
part `files`.

### How it showed

A recovery stopped, and the input was gone.

### Cause

Only rank 0's own reads made a version required. Others were kept only by a hard link, and up to 16 MiB.

### Fix

A replaced original is required if a task of any node has opened one in its directory. After the first launch, every
other one is linked at any size, and a small one on another file system is copied unless its directory was listed.

### Test

The cases.

### Cost

A removed original keeps its space until the next checkpoint.

### Rejected and left open

Open: a large input on another file system that rank 0 removes before any task has opened a file in its directory.

## A store that the run has loaded and then removed is not kept, so earlier checkpoints cannot be resumed

- Cases: files-removed-store-not-kept
- Finder: a model tester of the part `files`
- Trigger: 3 nodes. `save_fields`, the checkpoint `spun-up`, `load_fields`, `remove_all` of the store; then `--resume-from
  spun-up`. The control keeps the store.
- Expected: `level 101` again.
- Got: status 1, `a task reads a version of rollback.zarr/level/16 that the run has replaced and not kept`. A failure between the
  removal and the load's checkpoint has the same state on disk.
- Cause, as the tester read it: src/files/server/file_view.cpp:531 keeps a removed chunk only if rank 0's OWN tasks have read it.
  src/files/server/task_outputs.cpp:114 allows for the other nodes' chunks when a save replaces the store, but a removal
  (src/files/server/view_editor.cpp:93) does not.
- Fix: e5b76e3, with the ordering of outputs and the changes to renamed directories.
- Test: `Bugs.files-removed-store-not-kept`

## A recovery refuses an input that a task of another node has removed

Cases: finals-recovery-refuses-removed-cache, and limits-recovery-accepts-expected-files for several machines. Found by a model tester of the part `finals`. 0.4.0 passes: it is a regression of
bugs-changed-inputs.md#a-recovery-read-an-edited-input-that-no-checkpoint-had-yet, whose fix stays because that bug gave a wrong answer.

**Cause.** `record_task_change` excluded a path only if its own node had read it, and only in its own log, which other machines do not see. The reader found it missing.

**Fix.** A task that changes, removes or renames an existing file or directory writes a note to the journal, which all nodes with that working directory share.
The note holds for one invocation, and replaces the log's own exclusions.

**A mistake of that fix** (descriptors-task-mv-disables-input-check; a model tester of the part `descriptors`). A task's `mv FILE DIRECTORY` first tries to replace the directory, which
fails, but exempted every input below it. A directory now gets the note only as the source of a rename, or if it is empty. Without the latter, a recovery refused the files of a
directory that a task had put in its place (versions-recovery-refuses-rebuilt-cache; a model tester of the part `versions`).

**Cost.** One symbolic link in the journal for each such path.

## Known bug 1.11: an input above 8 MiB that differed outside its samples was accepted

Case: known-1.11-large-input-differs. Reproduced by a model tester of the part `known`.

**Symptom.** One byte of a 16 MiB input differed on the machine whose task read it. The total was wrong, with status 0.

**Cause.** Only the size and 16 samples were compared between machines.

**Fix.** In a run on several machines, each one hashes the large files that it reads from a local file system, in the background. Its
records leave only with those hashes, so no checkpoint and no successful exit precedes the comparison. The checkpoint keeps the hash for
the machines that read the file later.

**Tests.** The case, `LargeInputsAreComparedWhole` and `ALargeInputIsComparedWithThatOfTheCheckpoint`.

**Rejected.** Comparing after the checkpoint: a resume with the repaired file would continue from wrong data. Hashing on every file
system: 800 nodes would each read all of a shared forcing file. Two different network file systems at one path are therefore still
compared by samples.

**Cost.** The run pauses at the first checkpoint after such a file is opened, until it has been read once. Holes are skipped, and the
journal keeps the hash for later epochs.

## At a restart, an output above 1 MiB was compared only by size

Cases: `known-1.11-large-output-compared-by-size`. Found by the review of known bugs, and reproduced by a model tester.

### How it showed

A delivered file with 7 overwritten bytes stayed corrupt, and its copies were released.

### Cause

A threshold that saved the reads.

### Fix

The threshold is gone. Every file is compared with the checksums of its blocks.

### Test

The case.

### Cost

Each epoch reads all delivered outputs that have copies, in the background. The program waits for that at its end, and
when it uses an output.

## A task's `mv FILE DIRECTORY` exempts an empty directory from the check for added inputs

Case: replicas-empty-directory-disables-added-input-check. Found by a model tester of the part `replicas`. Class 1.

**Symptom.** A recovery used an input that had been added to that directory, with status 0.

**Cause.** `mv` first tries to rename the file to the directory itself. The server took that for the replacement of an empty directory, although the call fails.

**Fix.** The rename of a file to a directory records no change of that directory. It costs nothing.

## A resume refused an equal copy of an input that the program rewrites

Case: staging-resume-refuses-equal-input. Found by a model developer, from a model tester's description of inputs that are staged again.

**Symptom.** A job script copies `restart.txt` into the case before each start. The program reads and rewrites it. `--resume` ended with status 1: it "has changed since the run ended".

**Cause.** The file was compared only with the run's last version, to protect an edit of the user.

**Fix.** A file that equals the kept original is no edit, so the resume regenerates the run's version.

## A recovery accepted an input whose link had another target

Case: workflows-retargeted-input-link-accepted. Found by a model tester of the part `workflows`.

**Symptom.** The run mixed two namelists, with status 0.

**Cause.** Inputs were recorded only under their resolved paths, so the new target was compared with nothing.

**Fix.** The first read of code outside tasks through original links is also recorded under the path of the call, followed by `//`. That record is
compared when the program reads the path again.

**A mistake of the first fix** (trees-accepted-input-refused-through-link; a model tester of the part `trees`). `accept_changed_input` did not
cover that record if the read followed the start of the runtime.

**Cost.** A second record for each such input.

**Rejected.** Comparing the text of the link, which may differ between machines and after a move.

**Not covered.** A link that only tasks read through, and a linked directory that the program has entered.
