# With `local`, a task read the output of another branch

Case: delivery-local-task-reads-other-branch. Found by reading, by a model that reviewed `has_local_version`.

**Symptom.** Two branches wrote one path at the same position. After a return to the first, a task read the second one's content, with status 0.

**Cause.** The machine's note of a local output had only the task's position.

**Fix.** The note has the position and a hash of the last publication of each epoch, and a checkpoint lists the resumes of its history. A task reads the
file if an epoch of that history has published equal content there. Otherwise the run stops with the error for an output that its machine does not have.

**Cost.** 24 bytes in each checkpoint for each resume.

**What remains.** Only rank 0 can fetch the right version from the copies.
