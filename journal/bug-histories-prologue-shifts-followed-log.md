# A shorter prologue loses lines of a log that the script follows

Case: histories-prologue-shifts-followed-log. Found by a model tester of the part `histories`. 0.4.0 lost more lines.

**Symptom.** `env; ./model >> log & tail -f log` lost five lines at a resume with five variables fewer.

**Cause.** Behind a followed file, lines are counted from the start of the script.

**Fix.** The program marks its start, as behind a pipe. That mark would race with `tail` and with the script's next `echo`, so the program first
waits until the other processes are blocked. It marks only if the follower has read the whole file, and the others wait for a child or a pipe.

**Cost.** A program whose standard output is a file starts about 10 ms later, and 2 s later while another process of its script computes.

**Remainder.** While such a process computes or sleeps, there is no mark, and lines are counted from the start of the script.
