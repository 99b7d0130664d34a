# A successful run has no final checkpoint

Cases: operator-final-checkpoint-missing, faults-no-final-checkpoint-after-long-wait. Found by model testers of the parts `operator` and `faults`.

**Symptom.** `export --checkpoint final` failed, or gave the state of an earlier command.

**Cause.** The final checkpoint was skipped if any checkpoint had its position: an automatic one after the last wait, a request as the last call, or the one that a recovery had resumed.

**Fix.** It is skipped only if the process has restored a final checkpoint there. Otherwise it gets the new kind `after_finish`, whose position includes the end of the program.
A longer run takes it one position earlier, as it does a requested one.

**Rejected.** Renaming the existing checkpoint: it lacks the later destructions and output. Two checkpoints at one position: acknowledgements, output marks and garbage collection all go by position.

**Test.** `HistoryTest.RunThatEndsWithARequestHasAFinalCheckpointToo`. **Cost.** One more checkpoint of unchanged tiles, and the `kind` 5 in commit records.
