# A rejoining node ends the run as diverged

Case: dataflow-false-divergence-after-rejoin. Found by a model tester of the part `dataflow`.

**Symptom.** Soon after a handover, "the program diverged", if the set-up had destroyed a field with wide elements.

**Cause.** A subset's weight came from the widest field before its creation. A restore lowered that width and kept the weights, so a process that had been restored
before weighed the same subset differently. Weights decide when keys are collected, and that ends a fragment.

**Fix.** A restore computes the weights of all live subsets and lists from the live fields. That also covers a jump over a step with a wide temporary field.

**Audit.** The other conditional callers of `release_launches` are the collection of keys, the replication of a future, the legacy test and `save_fields`
(see bug-dataflow-false-divergence-after-hot-start.md). The rest of the registry's history is reset at a restore, replication is in the loop mark, and no process executes
below the legacy position. The bindings call `flush_launches` only on request, and through the legacy test.

**Test.** `Boundaries.OfANewProcessEqualThoseOfOneThatHasRunAndWasRestored` compares a process that ran and was restored once or twice with one that fast-forwarded or jumped.

**Cost.** Two passes over the live subsets at a restore.
