# A recovery read an edited input that no checkpoint had yet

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
