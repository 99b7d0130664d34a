# A copy of a case removed the staged outputs of another running copy

Case: sites-copy-removes-staged-outputs. Found by a model tester of the part `sites`. It fails on 0.4.0 too.

**Symptom.** Two ensemble members wrote to one directory. After a recovery of one, the other ended with status 1.

**Cause.** A new epoch removes the temporary directories of earlier ones. It recognized them by the run id, which copies share.

**Fix.** They are named by the id of the command. An epoch removes those of the commands in its own history, and those of 0.4.0.

**Cost.** One member in the configuration of a program.
