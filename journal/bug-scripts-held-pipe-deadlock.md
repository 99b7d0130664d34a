# The agent holds the wrong pipes of a program

Cases: scripts-held-pipe-deadlock, scripts-substituted-filter-ends-at-stop. Found by a model tester of the part `scripts`.

**Symptom.** A program that sent its own output to a thread or to `tee` hung at its end. With `./model > >(wc -l)`, a stop printed the count of the unfinished run.

**Cause.** The agent [holds the program's pipes](bug-clients-wrapper-continues-after-stop.md) unless they are the program's own, and guessed that from whether a child reads standard output.
A thread is no child, and the filter of a process substitution is one.

**Fix.** The preloaded library records which pipes a process had at its start, and the agent holds exactly those.

**Tests.** The cases. **Cost.** None.
