# A run that is half done succeeds if its repeated script skips the program

Case: endings-recovery-succeeds-without-runtime, which fails on 3920f81 too. Found by a model tester of the part `endings`.

**Symptom.** The user emptied the queue file of a script, and a node failed before the first checkpoint. The status was 0 after 5 of 10 steps.

**Cause.** Inputs are compared only once a process creates the `Runtime`, and the lack of one was an error only if a checkpoint existed.

**Fix.** The run's history records the first `Runtime`, and a later epoch that ends without one fails. That also covers a deleted executable.
The error does not name the changed input, which the tester's case had demanded.

**Cost.** One more write of each agent's state at the start of a run.
