# A recovery repeats lines that reach standard output through another pipe

Case: histories-second-pipe-filter-repeats-lines. Found by a model tester of the part `histories`.

**Symptom.** `./model >(xargs -L 1 echo) > log` repeated 86 of 200 lines.

**Cause.** A mark waited only for the filters of descriptor 1, and overtook the lines in the others.

**Fix.** It also waits for the readers of the program's other pipes and files, if one of them has the run's standard output. Pipes of which
the program has both ends are left out: a forked worker inherits those, and may be busy for a long time.

**Cost.** A checkpoint waits up to 2 s for such a reader while it is busy. Every mark lists the command's processes.

**Under load.** The case still failed now and then. A trace of the scans showed `xargs`, or its child before `exec`, blocked in a request
to the file server for four scans in a row, which counted as idle. Such a request now counts as running, for every filter and its children.
A filter with a sequenced-packet connection of its own is taken for busy, and delays a checkpoint by up to 2 s.
