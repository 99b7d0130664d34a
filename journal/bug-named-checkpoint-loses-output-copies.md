# The outputs of named checkpoints were not copied again after the loss of a spare

**Found by** a model acting as a tester of 0.7.0. With one active node and two spares, three disk replacements in turn took the last copy.

**Cause.** Only the repair at the start of an epoch covered those packs, and the loss of a spare starts none.

**Fix.** Rank 0 compares the incarnations of the spares at each checkpoint. After a change, it repairs those packs, and verifies all others that depend on spares.

**Test.** `Bugs.members-named-checkpoint-loses-output-copies`.
