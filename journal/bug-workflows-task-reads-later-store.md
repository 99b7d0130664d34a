# A repeat read the store that the run had saved later, instead of the original

Cases: workflows-task-reads-later-store, workflows-branch-loads-later-store, workflows-second-resume-refuses-own-state.
Found by a model tester of the part `workflows`.

**Symptom.** `save_fields` replaced the previous job's store. After a recovery or `--resume-from`, a task or `load_fields` read the new one, with status 0.

**Cause.** The launch kept an original store only if the writer's own process had used it. That omits the tasks of other nodes and of earlier epochs.

**Fix.** The publication, which follows all earlier tasks, also keeps it if the journal notes task inputs in any of its directories.

**Rejected.** Keeping every replaced store: a run over the previous job's snapshots would add an entry for each chunk to every agent.

**Cost.** One listing of each store that a publication replaces.
