# A background child is killed, and the run succeeds with its file truncated

Case: clients-background-child-truncated. Found by a model tester of the part `clients`.

**Symptom.** `gzip` started with `wait=.false.` left an invalid archive, with status 0.

**Cause.** The agent killed the process group as soon as its child had ended.

**Fix.** The agent is a subreaper, so it knows every descendant. It waits up to 30 s while one computes or, on rank 0, has a file open for writing, and then fails
the run and names the writers. Open files alone are not enough, because the child may not have opened its file yet. Files that the program or its filters had open do not count
for an idle process: a `tail -f` inherits the log and the script's lock.

**Tests.** `WrapperScript.IsOutlivedOnlyByItsWriters`, `WrapperScript.FailsAndNamesAWriterThatDoesNotEnd`.

**Cost.** A run that leaves idle processes ends 0.1 s later. One that leaves `vmstat 1 > log` running now fails; the script must end it.

**Limit.** A child that sleeps before it opens its file looks like a `tail -f`, and is killed.

## Mistakes of the first fix

Cases: scripts-background-writer-killed-in-open, scripts-ended-monitor-fails-run, scripts-orphan-never-reaped. Found by a model tester of the part `scripts`.

- A child whose `open` waited for the file server looked idle. A connection to that server now counts as a file open for writing.
- After `kill $!`, the `sleep` of a monitor loop still had the loop's log, and failed the run. The files of a process that the script signals are now exempt.
- Orphans were reaped only when the program sent something, so `tail --pid` waited for a zombie. The agent now wakes for that.
- With `exec > >(gzip > log.gz)`, an idle process kept the end of file from `gzip`, and both were killed. Now the filters get their turn after the others
  (`WrapperScript.LetsAFilterFinishWhosePipeAnIdleProcessHolds`).
