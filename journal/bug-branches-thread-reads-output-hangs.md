# The run hangs if a thread of `main` reads an output directly after a resumed checkpoint

Case: branches-thread-reads-output-hangs. Found by a model tester of the part `branches`.

**Symptom.** On two nodes, the restart for synchronous outputs made no progress.

**Cause.** Rank 1 returned from its first wait with a restored value, while its identity report still waited for a connection. It then joined
a thread that waited for rank 0, which waited for that report. The tester's reading, a wait for outputs, was wrong; the stacks showed this.

**Fix.** The first wait of an epoch on another rank than 0 also waits until its messages are sent.
