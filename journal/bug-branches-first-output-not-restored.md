# A branch reads another branch's version of the run's first output

Case: branches-first-output-not-restored. Found by a model tester of the part `branches`.

**Symptom.** After `--resume-from`, the first output of a run had a later version, with status 0.

**Cause.** It was written before the time of the first publication, and a later epoch had added it to the journal as an original. So it did
not count as the run's own, and no checkpoint kept it.

**Fix.** Files count as the run's own from the start of its first epoch.
