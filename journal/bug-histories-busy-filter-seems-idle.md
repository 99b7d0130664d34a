# A busy filter seems idle, and a recovery repeats its lines

Cases: histories-polling-filter-repeats-lines, histories-xargs-race-repeats-lines. Found by a model tester of the part `histories`.

**Symptom.** Behind a filter that waits in `select` after each line, 80 of 200 lines appeared twice. Behind `xargs`, one recovery in ten repeated lines.

**Cause.** Any wait other than a sleep counted as idle, and one scan of `/proc` counted as proof if every reader was in `read`. `xargs` reads
a pipe of its child, which can end within the scan.

**Fix.** Two scans must agree, also in the bytes that the readers have written. A stage that is not blocked in `read`, or has a child, counts as holding lines,
so the fast-forward's own count decides.

**Cost.** 2 ms for each checkpoint behind a filter. Behind one that waits in `poll`, lines that tasks or the clock choose shift the count.

**Failed attempt.** Without the rule for children, `xargs` failed 10 of 10 times on two overloaded CPUs. By reading, its child waited for the file server during both scans.
