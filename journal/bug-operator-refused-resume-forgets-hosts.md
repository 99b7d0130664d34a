# A refused --resume erased the map from hosts to indices

Case: operator-refused-resume-forgets-hosts. Found by a model tester of the part `operator`.

**Symptom.** After a command without `--hostfile`, the correct one found no checkpoint.

**Cause.** Every command replaced the hosts in `status.json` at its start.

**Fix.** The file keeps the previous hosts until the program has started. A resume no longer depends on them, but `collect` does.

**Tests.** The case.

**Cost.** None.
