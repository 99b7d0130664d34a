# Named checkpoints counted against `--keep-checkpoints`

**Found by** a model acting as a tester of 0.7.0. Three named checkpoints displaced the three unnamed ones.

**Cause.** The retention counted every entry.

**Fix.** It counts the unnamed ones, unless the count is the default of 1. That means only the newest checkpoint, and a further one
would cost every run with named checkpoints the space of one more state.

**Test.** `Bugs.commands-named-checkpoints-count-as-kept`.
