# A return to another branch's final checkpoint was not committed

Case: backups-return-to-final-not-committed. Found by a model tester of the part `backups`.

**Symptom.** The command restored that branch's outputs and succeeded, but `final`, `reprise export` and the next `--resume` still had the other branch.

**Cause.** A resume from a final checkpoint saves no new one, and nothing waited for the background commit of the selected one.

**Fix.** If that is not the newest, the program waits for the request of its commit, and the coordinator for the acknowledgement.

**Cost.** Such a command takes as long as the repair and the commit of that checkpoint.
