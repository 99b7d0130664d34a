# `collect` took a stopped run of 0.4.0 for a `local` one

Case: upgrades-collect-releases-old-coordinator-copies. Found by a model tester of the part `upgrades`.

**Symptom.** After `collect` on rank 0's machine and the loss of that disk, the resumed run lacked its earlier outputs, with status 0.

**Cause.** A state of 0.4.0 does not record the output location, and `decode_state` assumed `local`, under which `collect` releases
the copies of a stopped run.

**Fix.** It assumes `coordinator`, which keeps them. The comparison with the stores on rank 0's machine no longer depends on the location.

**Cost.** The copies of a stopped `local` run of 0.4.0 stay until it is resumed and collected again.
