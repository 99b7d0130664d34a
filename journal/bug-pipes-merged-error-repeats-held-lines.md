# A resume repeats lines behind `2>&1 | perl`

Case: pipes-merged-error-repeats-held-lines, and `OutputTracker.KeepsItsOwnCountOnlyAfterEqualMessages`. Found by the model that owns the wrappers.

**Symptom.** 51 of 200 lines appeared twice after their length had changed.

**Cause.** A fast-forward does not repeat the messages of tasks, so with standard error in the pipe its own count may be too low, and the
checkpoint's is used. That is too high if the filter now holds more lines back.

**Fix.** The preloaded library counts the writes to standard error, and the writes to standard output and the child processes of tasks. A
checkpoint stores that number. If a fast-forward has the same one, the filter has seen the same lines, and its own count is exact.

**Remainder.** Otherwise the checkpoint's count is used, as before. Adding the number of missing messages would be exact for a filter that
passes them on, but would repeat lines behind one that drops them, which is right today.

The case pipes-task-messages-shift-held-lines shows the remainder, and is expected to fail.
