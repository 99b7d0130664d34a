# A recovery did not find the previous job's store

Case: workflows-recovery-forgets-annotated-store. Found by a model tester of the part `workflows`.

**Cause.** A truncating `open` inside the store recorded no look-up, so the output that replaced the store kept no entries for it.

**Fix.** An original directory counts as used once the program has changed an entry in it.

**Cost.** The journal keeps such a store until the next checkpoint.
