# A run that loads a store after its last step could not be extended

Case: defaults-final-load-refuses-extension. Found by a model tester of the part `defaults`. It stops on 0.4.0 too.

**Symptom.** `--resume` with more steps matched no checkpoint, although the program had requested one directly after its last step.

**Cause.** `load_fields` requests a checkpoint, which displaced the program's.

**Fix.** The commit record marks such a checkpoint. Like an automatic one, it keeps the checkpoints that a longer run may need, and it replaces none of them.

**Rejected.** A new kind: the kind `requested` also decides how a resume and a standby match the checkpoint.

**Cost.** One optional member in the commit record. A run that loads stores keeps up to two more checkpoints.
