# `reprise collect` took copied node directories for the hosts' own

Case: launchers-collect-uses-copied-directories. Found by a model tester of the part `launchers`.

**Symptom.** It gathered the files of the time of the copy, with status 0.

**Cause.** Any local `node-N` counted as a shared file system.

**Fix.** The hosts are asked unless most local directories have the checkpoint in `status.json`. If machines are skipped and the
others know only an older one, the command fails.

**Tests.** The case.

**Cost.** None.
