# A task's `mv FILE DIRECTORY` exempts an empty directory from the check for added inputs

Case: replicas-empty-directory-disables-added-input-check. Found by a model tester of the part `replicas`. Class 1.

**Symptom.** A recovery used an input that had been added to that directory, with status 0.

**Cause.** `mv` first tries to rename the file to the directory itself. The server took that for the replacement of an empty directory, although the call fails.

**Fix.** The rename of a file to a directory records no change of that directory. It costs nothing.
