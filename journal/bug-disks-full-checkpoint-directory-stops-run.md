# A full `--checkpoint-directory` ends the epoch although no checkpoint is due

Case: disks-full-checkpoint-directory-stops-run. Found by a model tester of the part `disks`.

**Symptom.** After 10 s the run waited for node 0, until there was space.

**Cause.** A regression of the fix in bug-traces-coordinator-hung-disk-hangs-run.md: the periodic write of the agent's state also created a file in
the shared directory.

**Fix.** The periodic write repeats the last saved state, and an unchanged state needs no new shared copy. The comparison alone did not help,
because the agent's present state differs from the saved one.
