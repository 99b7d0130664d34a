# `reprise collect` deleted the copies of outputs that it had not collected

Case: operator-collect-releases-newer-outputs. Found by a model tester of the part `operator`.

**Symptom.** etcd held a later record than the agents. After `collect`, a resume from that record took its files for collected.

**Cause.** The release covered the whole epoch.

**Fix.** The release and its marker end at the position of the collected record. `collect` also syncs a file that is already in
place before it removes the copies.

**Tests.** The case.

**Cost.** None.
