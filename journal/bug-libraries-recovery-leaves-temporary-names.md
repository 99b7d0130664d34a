# Temporary names of a killed rank 0 remain

Case: libraries-recovery-leaves-temporary-names, which is expected to fail. Found by a model tester of the part `libraries`.

**Symptom.** `restart.tmp.PID` and a temporary symbolic link remain after a successful run.

**Cause.** Only an exclusive creation marks a name as temporary.

**Fix.** None.

**Rejected.** Removing every file that only a failed epoch has created would also remove the restart files of a program that writes them by the clock.
