# A rolling restart stopped the run

**Found by** a model acting as a tester of 0.7.0. Three agents were restarted in turn, each right after the previous one's start.

**Cause.** A drained node counted as terminated until its new agent was admitted, and a stop is final.

**Fix.** If the decision depends on nodes that have already left, the coordinator waits 5 s for their return.
Not counting them at all would drain a run down to its last node when the signals of one stop are seconds apart.

**Cost.** Such a staggered stop begins 5 s later.

**Test.** `Bugs.leads-rolling-restart-stops-run`.
