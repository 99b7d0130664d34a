# `xz` refused to remove an output

Case: models-xz-refuses-outputs. Found by a model tester of the part `models`.

**Symptom.** Without a fault, `xz out/*` failed with "File seems to have been moved".

**Cause.** A look-up after the first read showed another inode than the read: the journal's copy on rank 0, and a new placeholder on the other nodes.

**Fix.** Rank 0 keeps using the real file while that is the same version. Another node shows the journal's file once it has read that.

**Cost.** One `lstat` on rank 0.
