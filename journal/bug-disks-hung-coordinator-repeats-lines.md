# Lines appear twice if the coordinator's disk hangs

Case: disks-hung-coordinator-repeats-lines. Found by a model tester of the part `disks`.

**Symptom.** About ten lines of standard output are repeated after the coordinator has left. The run used to hang instead.

**Cause.** By reading, the printer writes a batch and then blocks on its copy, so the batch never counts as printed.

**Fix.** None yet, and none was tried. Writing the copy first would move the blocking call out of that interval.
