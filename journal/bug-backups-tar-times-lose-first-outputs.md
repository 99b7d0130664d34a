# After `tar`, a return to a branch kept the output of another

Case: backups-tar-times-lose-first-outputs. Found by a model tester of the part `backups`. 0.4.0 kept no earlier versions at all.

**Symptom.** In a restored case, a branch overwrote an output from the run's first second. `--resume-from` then returned to the first branch and kept that file, with status 0.

**Cause.** `tar` rounds times down to seconds, and `CreatedOutputs` recognizes an output by its exact time. The branch took it for an original, and did not keep it for the later checkpoints.

**Fix.** A time of whole seconds matches a recorded one up to 2 s later. The records of `local` outputs had the same mistake.
