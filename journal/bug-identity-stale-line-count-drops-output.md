# The line count of an overwritten run dropped lines of the new one

Case: identity-stale-line-count-drops-output. Found by a model tester of the part `identity`.

**Symptom.** A resume from the host that had launched the earlier run omitted about 400 lines.

**Cause.** `printed-lines` named no run, and only the launcher of `--overwrite` deleted its own.

**Fix.** It names the run, as each batch of lines does. The count of another run is dropped.

**Tests.** The case.

**Cost.** One more line in `printed-lines`.

**Limit.** A file of 0.4.0 names no run, and still counts.
