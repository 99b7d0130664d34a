# The program saw the journal's hard links of an output

Cases: times-skipped-launch-leaves-link, times-skipped-launch-leaves-link-after-run, times-gzip-refuses-renamed-output. Found by a model tester of
the part `times`. The first is a regression against 0.4.0.

**Symptom.** `gzip` refused an output with "has 1 other link", after a skipped launch with its path or after a recovery had put a renamed output back.
If only rank 0 saw the link, the run hung.

**Cause.** The journal keeps versions as hard links. `stat` hid those for originals, but for outputs each operation had to separate the inodes in time.

**Fix.** An output's link count comes from the view: the number of its paths there. At the end of the run, the journal replaces its links of the files
that skipped tasks have left in place by copies.

**Cost.** That copy, and one request for an `fstat` of an output that has a second link.

**What remains.** After the run, a renamed output still has a link in the run directory. A task's `fstat` shows the real count.

**Open case.** limits-gzip-refuses-renamed-output, for the link that remains after the run.
