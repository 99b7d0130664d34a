# A shorter prologue loses lines of a log that the script follows

Case: histories-prologue-shifts-followed-log, which is expected to fail. Found by a model tester of the part `histories`. 0.4.0 lost more lines.

**Symptom.** `env; ./model >> log & tail -f log` lost five lines at a resume with five variables fewer.

**Cause.** Behind a followed file, lines are counted from the start of the script.

**Fix.** None.

**Rejected by reading.** A mark at the program's start, as behind a pipe, races with `tail` and with the script's next `echo`. It would
shift the lines of scripts that are right today.
