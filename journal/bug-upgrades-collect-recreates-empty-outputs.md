# `collect` restored empty outputs again after an extension

Case: upgrades-collect-recreates-empty-outputs. Found by a model tester of the part `upgrades`.

**Symptom.** It recreated an empty output that the user had removed, and emptied one that the user had filled.

**Cause.** An empty file has no pack whose epoch shows that it was released, and the epoch of the newest checkpoint stood in for that.

**Fix.** The checkpoint's list of resumes gives the first epoch of the invocation that has written the file.

**Cost.** None.
