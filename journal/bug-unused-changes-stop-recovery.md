# A change that the program had not used stopped every later recovery

Known as K33 and K34. Cases: inputs-unused-changes-stop-recovery, inputs-used-growth-stops-recovery, inputs-recovery-repeats-look-ups.
This replaces the closures in the input log of [bug-earlier-changes-stop-recovery.md](bug-earlier-changes-stop-recovery.md).

**Symptom.** Status 1 at the next failure, however much later: an input had grown that the program had left open or had opened twice, a file had appeared that the set-up had missed, or, on separate disks, a listed directory had a new entry.
With inputs that are delivered continuously, every failure on several machines stopped at the first task that read a recent one.

**Cause.** The evidence was in each node's own log, which a spare lacks, and it knew only one closure of each file.

| Option | Result |
| --- | --- |
| Put the evidence into the checkpoint | Written first, on paper. A program reads most inputs before it creates its runtime, and only that gets the checkpoint |
| Send a survivor's log to the spare in a recovery | Megabytes on the critical path, and the new rank 0 may be the spare |
| A note for each look-up and listing | A broadcast in each step of a program that tests for a file |
| One note to all agents at each checkpoint | Chosen. An agent that joins gets the next one. On one machine it is a file in the journal |

**An open input.** Its offset shows what a sequential reader has used. The preloaded library adds the furthest offset before a seek, and the ends of `pread`, `mmap` and `fstat`. If all are within the first size, the fast-forward
reads a copy of that prefix, and its descriptors then move to the real file. Keeping a duplicate of each descriptor in the server would show the offset at `close` too, but would also keep its `flock`.

**Delivered files.** Tasks now also mark the files that they miss, and the marks have the state of a file and the names of a listing. If all nodes have sent the same journal token, a file is accepted whose marks show only its present state.

**One machine.** All nodes read all logs, so repeated code misses an added file up to the position, and the attempt, at which it last missed it. The first version accepted any file at that position, which
limits-recovery-trusts-lookup-of-slower-node refuted. Two changes of inputs-recovery-repeats-look-ups now expect the exact result instead of a stop.

**Mistakes of the first fix,** found by a model acting as a tester:

| Case | Cause | Fix |
| --- | --- | --- |
| inputs-awaited-directory-hangs-recovery, inputs-bounded-wait-takes-default | A miss is recorded at the first absent directory or link, and only the whole path was recorded as found | Passing through such an entry finds it |
| inputs-size-of-grown-file-differs | `stat` by path, and `sendfile` with an offset, were no use of the new data | They are. So is a test for the file, which makes the same call |
| inputs-follower-reads-appended-data, which is older | A follower's descriptor precedes the growth, and is on the real file | Such a follower is restarted instead of promoted |

**Cost.** The note, one more system call for a seek in a file of `main`, and a mark for each of the first 1,000 paths that the tasks of a process miss.

**Still refused,** each only if the change falls between the last checkpoints and the failure (inputs-open-file-grows-after-checkpoint):

| Change | Reason |
| --- | --- |
| An open input grows, or one that was first read after the checkpoint | The first run may have met its end after the checkpoint, and printed lines from that. A stop at the next read from that descriptor was not built |
| On several machines, a file appears that code has missed or listed since the checkpoint | A spare would see it. The survivors cannot know how far a lost rank 0 had come |
| On separate disks, a task uses any file that has appeared | The marks of the lost machine are gone. Accepting it once all repeated lines are printed was considered: it would also accept an input that the user has replaced after its use |
