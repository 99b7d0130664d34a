# `collect` did not exclude a resume from another host

Case: collect-resume-from-other-host-not-excluded. A lead of a model tester of the part `upgrades`.

**Symptom.** With separate disks, a node started in a directory whose copies `collect` was about to remove. No loss was observed.

**Cause.** `collect` locked only the top of the run directory. On a host that a launcher reaches by ssh, only the node's directory has a lock file.

**Fix.** On such a host, it locks the node directories.

**Cost.** None.
