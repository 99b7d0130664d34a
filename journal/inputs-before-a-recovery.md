# What a recovery compares of its inputs

Cases: inputs-*, limits-recovery-lists-added-file, and for changes that must stop nothing, limits-recovery-accepts-expected-files and core-recovery-accepts-own-changes.

**Problem.** The [log of inputs](bugs-changed-inputs.md#a-recovery-read-an-edited-input-that-no-checkpoint-had-yet) had only reads, and the failed look-ups of regular files that preceded a printed line.
On the commit before this entry, five of the six `inputs-*` cases gave mixed values with status 0. A replaced store was already refused.

**Decision.** The log has everything that code learns about an original, in tasks too: look-ups with either result, the targets of followed links, and listings.

| Observation | A repeat that differs |
| --- | --- |
| A look-up | Stops if the log has only the opposite result at that position. One entry for each path and result holds the first and the last position, and is overwritten in place, so a test in every step does not grow the log |
| A link | Stops. Checkpoints do not record targets, which may differ between machines and after a move |
| A listing | Does not see the added name. A removed one stops the run. On several machines an added one does too, because a spare has no log |

Python's importer lists the directory of the script, which is where Slurm logs and backups appear. In a directory with modules, several machines therefore stop only for a
name with the extension of a file that the run has read there.

**A lost machine takes its log along.** Every node runs `main`, so only the inputs of tasks are affected.

| Option | Result |
| --- | --- |
| All logs in the shared journal | Each of 800 nodes reads 800 logs. NFS also loses the unwritten pages of the lost machine, and separate working directories are not covered |
| Send each record to the other agents | The result of the task can be printed before the record has arrived |
| The file's own times | Chosen. In a recovery on several machines, a task without a record stops when it reads a file, link or directory whose status changed between the start of the agent and that of the epoch |

That also refuses a file that was delivered during the run before any task needed it, unless the program has waited for it. `--resume` accepts it. A removed file has no
times, so a mark in the journal notes each input of a task.

**Deleted.** The pending look-ups and their hook on standard output, and the acceptance of a large file by its samples alone.

**Preconditions.** For these, every stop that was tried also refuses valid runs.

- *A wait that times out.* Three look-ups at one position with no launch since count as a wait, which must survive the arrival of its file. A program that has given up
  makes the same calls. Treating a printed line as the end of the wait refuses limits-recovery-accepts-expected-files. How often such a loop looks depends on the clock, so it has no sequential result.
- *Evidence that only a lost disk had,* [since closed by stops](evidence-of-a-lost-machine.md). A task of the lost machine has listed or tested a file without reading it, or has read one on a separate disk, and the user removes it, or adds the tested one.
  Applying the times to a mere test refused the gate files of two existing tests, for which a task of the lost machine was waiting.
  Only the time of the directory shows a removal, and an editor's backup changes it too. Or a spare lists a new file beside Python modules, with an extension that the run has not read.
