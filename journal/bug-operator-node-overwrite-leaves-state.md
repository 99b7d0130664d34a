# `reprise node --overwrite` on fewer nodes left the earlier run in place

Case: operator-node-overwrite-leaves-state. Found by a model tester of the part `operator`.

**Symptom.** `status` showed the earlier run, `export` failed, and `--resume` adopted the earlier record.

**Cause.** Each node cleared only its own directory, and readers took the newest record of any.

**Fix.** Nodes also delete the directories that have no agent, and the launcher's files. Readers select one run; see
[run-identity.md](run-identity.md).

**Tests.** The case, and `NodesOverwriteALargerRunOfALauncherCompletely`.

**Cost.** None.
