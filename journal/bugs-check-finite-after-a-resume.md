# `--check-finite` was silent about a NaN in its checkpoint

Case: leads-check-finite-misses-checkpointed-nan. Found by a model acting as a tester.

**Symptom.** The manual's recipe for a blow-up reported nothing if a checkpoint had followed the first NaN.

**Cause.** The check counts only a change from finite to non-finite.

**Fix.** A resume scans the restored fields, and rank 0 names the first non-finite cell of each, with the remedy. It is no error, since land may be NaN.

**Cost.** With `--check-finite`, one pass over the fields and one collective at a resume.

**Test.** The case.
