# Other ranks read the file of the job's output without its last lines

Case: streams-job-output-differs-between-nodes, which is expected to stop. Found by a model tester of the part `streams`.

**Symptom.** `./model; echo converged; grep -q converged job.out` ends with status 1. `echo start; cp job.out header.txt; ./model` stops because
that input differs between nodes. It does so more often since [rank 0 waits](bug-restores-script-copies-truncated-job-output.md), where all nodes used to copy an empty file.

**Cause.** The file has the lines of rank 0, and another rank reads it at an unrelated moment.

**Open.** These fixes were rejected by reading:

- Leaving the file out of the inputs lets a recovery repeat the copy with later lines, which turns a stop into a wrong file.
- Another rank cannot wait for a size, since lines may show timings, and rank 0 may have printed further ones by then.
