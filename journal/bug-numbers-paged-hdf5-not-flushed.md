# An output that is open in HDF5 with a page buffer is not flushed

Case: numbers-paged-hdf5-not-flushed, which is expected to fail. Found by a model tester of the part `numbers`. Class 1, also in 0.4.0.

**Symptom.** A task leaves such a file open, and the program is killed after the next checkpoint. The run succeeds with an empty output.

**Cause.** Only a file with HDF5's signature is flushed, and a page buffer holds the signature back until the first flush.

**Failed attempt.** Asking the library about every unclosed output passed this case, but hung programs that hold its lock while they wait for a task
(versions-hdf5-flush-deadlocks).
