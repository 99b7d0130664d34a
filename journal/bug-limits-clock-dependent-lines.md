# A resume drops lines if their number depends on the clock

Case: limits-clock-dependent-lines, which is expected to fail. The model that owns the wrappers wrote it for a known issue.

**Symptom.** A program that adds a message to each step of its first 3 s lost 109 of 300 result lines after SIGINT and `--resume`.

**Cause.** A repeated line is recognized by its number. The repeated steps print fewer lines, so new ones get numbers that were printed.

**Open.** Comparing texts instead would repeat every line that shows a timing. Nothing tells such a line from a new one. No fix was attempted.
