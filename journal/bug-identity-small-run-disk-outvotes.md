# One disk with a run of one node outvoted a larger run

Case: identity-small-run-disk-outvotes. Found by a model tester of the part `identity`.

**Symptom.** On three nodes the resume was refused. On two, the real run was set aside.

**Cause.** The first version of `select_run` counted one disk as a quorum of its own small run.

**Fix.** A run on one disk loses to one on several. If each has one, the run with the command's node count wins. An overwritten
run loses unless more disks hold it.

**Tests.** The case, `TheDiskOfARunOfOneNodeDoesNotOutvoteALargerRun` and `TwoDisksOfTheOverwrittenRunCountAsLost`.

**Cost.** None.
