# A spare's blocked disk stopped the checkpoints in a shared directory

Case: identity-spare-disk-stops-checkpoints. Found by a model tester of the part `identity`.

**Symptom.** No checkpoint was acknowledged, although the spare held no copy.

**Cause.** The new wait for three copies of the record also applied with `--checkpoint-directory`.

**Fix.** It no longer does: rank 0 saves the record in that directory.

**Tests.** The case.

**Cost.** None.
