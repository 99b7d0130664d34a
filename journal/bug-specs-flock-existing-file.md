# `flock FILE program` hangs if the file exists

Cases: specs-flock-existing-file, reports-flock-wrapper-hang. Found by model testers of the parts `specs` and `reports`.

**Symptom.** One node held the lock and waited for the others.

**Cause.** All nodes locked the real inode.

**Fix.** Only rank 0 locks it, which still excludes another job. Another node locks a private copy, which its later
opens get too. Its shared lock on a file above 4 KiB is left out, since HDF5 locks every input.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** One request for each lock on a reader.
