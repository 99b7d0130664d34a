# `collect` restored the members of a store that the program had changed

Case: upgrades-collect-reverts-store-members. Found by a model tester of the part `upgrades`.

**Symptom.** On another machine than rank 0's, a removed array reappeared and rewritten attributes had their old content, with status 0.

**Cause.** Only the comparison with an existing store used the record's `replaced_members`.

**Fix.** `collect` does not write those members. As with any file of `main`, the rewritten one is on the machine of rank 0.

**Cost.** None.
