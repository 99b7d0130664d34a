# SIGTERM to one survivor ends the others

Case: ledgers-sigterm-to-survivor-stops-all. Found by a model tester of the part `ledgers`. 0.4.0 has it too.

**Symptom.** While a quorum's agents were down, one signalled node made the other survivors exit with 143.

**Cause.** It took the signal and the refused connections for the end of the run, and announced that as the outcome.

**Fix.** It exits alone, unless a state file records the end.

**Cost.** None.
