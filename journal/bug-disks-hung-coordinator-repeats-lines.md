# Lines appear twice if the coordinator's disk hangs

Case: disks-hung-coordinator-repeats-lines. Found by a model tester of the part `disks`.

**Symptom.** About ten lines of standard output are repeated after the coordinator has left. The run used to hang instead.

**Cause.** The printer wrote a batch and then blocked on its copy, so the batch never counted as printed.

**Fix.** The copy is written and synced first. The case then passed 10 of 10 times.

**Second cause.** It failed again on a loaded machine. A printed batch counted only once no event was pending, and the next batch or status may
already be queued and then block on the disk. A batch now [waits for the previous one](bug-nodes-slow-output-repeats-lines.md), and other events do not delay the count.
