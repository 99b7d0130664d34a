# `srun reprise node --resume` found no checkpoint after a host was replaced

Case: launchers-srun-resume-shifts-indices. Found by a model tester of the part `launchers`.

**Symptom.** Every host had another index, and ignored its directory.

**Cause.** `reprise node` read only `node-INDEX`.

**Fix.** See bug-operator-ssh-launcher-host-lost.md.

**Tests.** The case, and `NodesResumeInAnotherOrderOfTheirDisks`.

**Cost.** None.
