# An agent that died at the start made the run ignore --resume-from

Cases: faults-early-agent-crash-ignores-resume-from, operator-agent-crash-ignores-resume-from. Found by model testers of the parts
`faults` and `operator`.

**Symptom.** The run continued from `final`, ran no task and succeeded.

**Cause.** Any restarted agent made the election treat the run as in progress.

**Fix.** A launcher gives its command an id, which the first epoch records. A restart counts only if the history has that id.

**Tests.** The cases, and `ARestartBeforeTheFirstEpochLeavesTheCommandToBeCarriedOut`.

**Cost.** None.
