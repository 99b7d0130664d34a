# A separate run on drained machines was drawn into the old one

**Found by** a model acting as a tester of 0.7.0. Its commands exited with 0 and no results.

**Cause.** A node without a state accepted an invitation if the arguments were equal.

**Fix.** The run remembers a hash of each drained node's directories. A stateless node with other directories is refused, with both remedies. Letting it run was rejected, since it may have the same working directory.
Members of an epoch also ignore the probes and the outcome of another run.

**Test.** `Bugs.members-separate-run-joins-old-run`.
