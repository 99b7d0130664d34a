# The failed disk of one node ends the run if `main` appends to a log

Case: traces-failed-disk-with-log-ends-run. Found by a model tester of the part `traces`. 0.4.0 was right.

**Symptom.** Status 1, "a file call on 'log.txt' has failed", although a spare was ready.

**Cause.** Every failure of the file server counted as an error of the program.

**Fix.** The agent first probes its own disk, as the output service does. If that has failed, the program is killed and the node leaves.
