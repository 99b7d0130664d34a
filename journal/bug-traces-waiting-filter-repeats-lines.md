# Behind `xargs`, a resume repeats earlier lines

Case: traces-waiting-filter-repeats-lines. Found by a model tester of the part `traces`.

**Symptom.** About 50 lines appeared twice. A later recovery could lose as many.

**Cause.** `xargs` had read all lines of the fast-forward and waited for a command, which counted as idle.

**Fix.** A stage is busy while all its readers wait for a child, or while one of their descendants runs or sleeps.

**First attempt.** The wait alone was not enough: `xargs` also reads a pipe from each child until its `exec`, which was taken for a proof that it
waits for input. That proof now needs a reader without children.
