# Temporary names of a killed rank 0 remained

Case: libraries-recovery-leaves-temporary-names. Found by a model tester of the part `libraries`.

**Symptom.** `restart.tmp.PID` and a temporary symbolic link remained after a successful run.

**Cause.** Only an exclusive creation marked a name as temporary.

**Fix.** After a success, rank 0 groups the names that only one epoch has created by directory and stream position. A failed epoch's names move to
the backups if the repeat has created at least as many in that group, and has removed or renamed all of them. Epochs of another branch, of another
command and of a finished run do not count.

**Cost.** One pass over the journal at the end of a run with a recovery.

**Rejected.** Removing every file that only a failed epoch has created would also remove the restart files of a program that writes them by the clock.

**Not covered.** A group with a dated result. A name that a failed epoch has created in its fast-forward after the first launch.
