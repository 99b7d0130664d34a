# A forked child that calls `exit` hangs

Case: clients-fork-exit-hang. Found by a model tester of the part `clients`.

**Symptom.** The run never ended.

**Cause.** The child finished its copy of the runtime, which has no threads.

**Fix.** `finish`, the destructor and the exit handlers of every language do nothing in another process than the one
that created the runtime.

**Tests.** `Python.AForkedChildMayExitInEveryLanguage`.

**Cost.** None.
