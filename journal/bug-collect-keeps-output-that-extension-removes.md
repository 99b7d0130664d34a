# A collected output stays after an extension removes it (open)

Case: collect-keeps-output-that-extension-removes. An observation of a model tester of the part `upgrades`.

**Symptom.** Under `local`, the collecting host keeps a file that `main` has removed since an earlier `collect`. No data is lost.

**Cause.** The catalog forgets a version that has lost its paths or its copies, and `collect` does not record what it has written.

**Not fixed.** No fix was implemented. `collect` would need a list of the files that it has written, with their hashes, so that it
never deletes a file of the user. Checkpoints would have to keep the removals of released outputs, to tell them from outputs that remain.
