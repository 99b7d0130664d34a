# --overwrite in a copy of a case deleted the live original's unpublished outputs

Case: operator-overwrite-copy-breaks-live-run. Found by a model tester of the part `operator`.

**Symptom.** The original failed, because a staged file had vanished.

**Cause.** The list of temporary directories holds absolute paths, and the copy removed those.

**Fix.** An entry names its run directory. Another one removes the directory only if that no longer exists. A journal's link and
markers follow the same rule.

**Tests.** The case.

**Cost.** None.
