# After an interrupted restoration, a repeated listing had later outputs

Case: registers-interrupted-restoration-lists-later-outputs. Found by a model tester of the part `registers`. 0.4.0 has it too.

**Symptom.** A new rank 0 was killed while it restored the outputs. The next fast-forward listed the restored files too early, with status 0.

**Cause.** The journal learned that those paths had been absent only at the installation, which follows the restoration.

**Fix.** A rank 0 whose journal has not had the checkpoint's writer adds these entries before the restoration.

**Cost.** One more fsync in a takeover.
