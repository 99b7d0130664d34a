# `collect` put the outputs of a program that changes its directory in the wrong one

Case: restores-collect-ignores-chdir. Found by a model tester of the part `restores`.

**Symptom.** After `cd member && ./model`, the files appeared in `out/` instead of `member/out/`, over the user's own.

**Cause.** The paths of the records start at the directory in which the program created its runtime, and nothing recorded that.

**Fix.** The checkpoint has that directory, relative to the agent's. `collect` enters it, unless it was started there.

**Test.** The case.

**Limit.** Checkpoints of 0.4.0 lack the directory, so collect those in it.
