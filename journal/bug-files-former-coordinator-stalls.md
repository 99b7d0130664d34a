# The whole run paused for 30 s when a former coordinator rejoined

Cases: files-former-coordinator-stalls. Found by a model tester of the part `files`.

**Symptom.** On separate disks, node 0 failed and returned. Its first use of an output from before the checkpoint took 30 s.

**Cause.** Its journal has an earlier writer, so it waited for the present one's claim, as if they shared that journal.

**Fix.** The writer sends its journal's token with its notes about outputs. A node with another token does not wait.

**Test.** The case.

**Cost.** One note in each epoch.
