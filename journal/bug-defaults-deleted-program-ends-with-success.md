# A recovery under a script misses the deleted program, and reports success

Cases: defaults-deleted-program-ends-with-success, core-script-skips-program-in-recovery. Found by a model tester of the part `defaults`.

**Symptom.** `./model | tee log` ended with status 0 after 26 of 150 steps.

**Cause.** Only the agent's own `exec` fell back to the pinned copy. And a command without a `Runtime` counted as successful although the run had a checkpoint.

**Fix.** The file server answers the `exec` of a missing file with its pinned copy. A command that ends without a `Runtime` despite a checkpoint is an error.

**Cost.** None.

**Limit.** A shell that searches `PATH` looks the file up first, so that run ends with the error. Before the first checkpoint, it ends with the script's status.
