# Under `local`, a return to a checkpoint without copies kept the outputs of another branch

Case: backups-local-return-keeps-other-branch. Found by a model tester of the part `backups`.

**Symptom.** One branch ran with shared outputs, and another with `local`. A return to a named checkpoint of the first under `local` left the second's files, with status 0.

**Cause.** The checkpoint's catalog was empty, which was taken for the missing catalog of an unnamed checkpoint. It therefore got that of the other branch.

**Fix.** A named checkpoint keeps its own catalog even if that is empty, unless 0.4.0 has saved it.

**Cost.** None.
