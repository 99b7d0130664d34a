# Under `local`, a kept checkpoint has no outputs of its own

Cases: restores-return-drops-local-outputs, restores-local-resume-from-keeps-later-outputs. Found by a model tester of the part `restores`.

**Symptom.** After `--resume-from`, `collect` exits with 0 although files are missing or have a later version.

**Cause.** Only the newest checkpoint's catalog keeps copies, and `file-versions/` has only what rank 0's machine publishes.

**Fix.** None yet. Each retained checkpoint would have to reference, repair and resume its own catalog.
