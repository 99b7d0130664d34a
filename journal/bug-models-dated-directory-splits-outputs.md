# A directory with a random or dated name differs between nodes and repeats

Cases: models-dated-directory-splits-outputs and models-scratch-directory-fails-run, which are expected to fail. Found by a model tester of the part `models`.

**Symptom.** A script runs the model in `work-$(date ...)`. After a resume, the new directory lacks the outputs before the checkpoint, with status 0. In a
directory of `mktemp -d`, a run of several nodes fails to publish an output, or a node waits for outputs in its own directory.

**Cause.** Each process runs the script and gets its own name. Only the relative paths of outputs are compared between nodes and with the checkpoint.

**Fix.** None. The name comes from the clock or from random bytes, which no process records.

**Rejected.** Refusing a resume in another directory than the checkpoint's would stop the scripts that give each job a directory on purpose, which 0.4.0 accepts.
Nodes may have different working directories too.
