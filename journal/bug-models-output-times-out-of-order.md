# The modification times of outputs were not in program order

Case: models-output-times-out-of-order. Found by a model tester of the part `models`.

**Symptom.** A program that keeps its newest restart file removed the one that `main` had written after the launch of the other, with status 0.

**Cause.** An output had the time of its task's write, or of its delivery.

**Fix.** Rank 0 notes the time of each launch with an output, and gives it to the file before the rename. It allows for a file server whose clock is ahead.

**Cost.** Two changes of attributes for each output.

**What remains.** The order holds up to a tick of the file system's clock. These keep the time of their write: an output that its node publishes itself
under `local`, one that is delivered in a later epoch, and one that 16,384 later launches with outputs have overtaken.
