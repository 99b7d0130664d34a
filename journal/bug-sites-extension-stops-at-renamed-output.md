# A run could not be extended if it had renamed an output just before its last `request_checkpoint`

Case: sites-extension-stops-at-renamed-output. Found by a model tester of the part `sites`.

**Symptom.** `--resume` stopped with status 1, since rank 0 lacked the previous step's restart file.

**Cause.** A longer run resumes one position before the request, and so before the last rename. The journal had released the version that this replaces.

**Fix.** A version that the program has ended expires one position later.

**Cost.** Its space, while that checkpoint is kept.

**What remains.** 0.4.0 has released that version in the runs that it finished.
