# Two nodes that return after the end never exit

Case: faults-two-cut-off-agents-outlive-run. Found by a model tester of the part `faults`.

**Symptom.** Both waited for a quorum for ever.

**Cause.** The timer of refused connections belonged to an election, and the two candidates ended each other's elections in turn.

**Fix.** The timer belongs to the search for an epoch, which outlives its elections.

**Test.** The case. It passes `--rejoin-timeout 10`, since the default is now an hour (bug-faults-survivor-exits-during-reboot.md).

**Open.** An agent that saw its neighbours' connections close, or that starts after the end, still waits for ever. For it, that is an outage.
