# Lines appear twice if the coordinator's disk hangs

Case: disks-hung-coordinator-repeats-lines. Found by a model tester of the part `disks`.

**Symptom.** About ten lines of standard output are repeated after the coordinator has left. The run used to hang instead.

**Cause.** The printer wrote a batch and then blocked on its copy, so the batch never counted as printed.

**Fix.** The copy is written and synced first. The case then passed 10 of 10 times.
