# A second recovery did not find an output that the first run had found

Case: registers-second-recovery-loses-output-size. Found by a model tester of the part `registers`. 0.4.0 has it too.

**Symptom.** After a takeover and a further recovery, a repeated look-up found no file, with status 0.

**Cause.** The new rank 0 launched the next version while it was still restoring the previous one, and added the absent real file to its journal as that version.

**Fix.** A launch keeps no version that the epoch has neither awaited nor loaded. A fast-forward takes its attributes from the checkpoint.

**Cost.** None.
