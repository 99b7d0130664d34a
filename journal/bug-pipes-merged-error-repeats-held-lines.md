# A resume repeats lines behind `2>&1 | perl`

Case: pipes-merged-error-repeats-held-lines, which is expected to fail. Found by the model that owns the wrappers.

**Symptom.** 51 of 200 lines appeared twice after their length had changed.

**Cause.** A fast-forward does not repeat the messages of tasks, so with standard error in the pipe its own count may be too low, and the
checkpoint's is used. That is too high if the filter now holds more lines back.

**Fix.** None. It needs the number of lines that tasks have written to the pipe, which nothing counts.
