# --resume ignored the record on a host that got another index

Case: operator-ssh-resume-ignores-extra-state. Found by a model tester of the part `operator`.

**Symptom.** With two of three disks lost, the third was not enough.

**Cause.** Only node 0 read the states in extra directories.

**Fix.** Every node reads them, except in a local run.

**Tests.** The case.

**Cost.** More reads at the start of a resume on fewer nodes.
