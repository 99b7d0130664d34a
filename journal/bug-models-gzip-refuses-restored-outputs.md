# `gzip` refused the outputs that a resume had put back

Case: models-gzip-refuses-restored-outputs. Found by a model tester of the part `models`. A regression against 0.4.0.

**Symptom.** `./model && gzip out/*` failed in an extension of the run with "has 1 other link".

**Cause.** A removed output was put back as a hard link to the journal's content. A read separates the two only the first time.

**Fix.** An output that the program has read is put back as a copy.

**Cost.** That copy.
