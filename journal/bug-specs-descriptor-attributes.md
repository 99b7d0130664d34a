# `fchmod` and `futimens` act on every node

Case: specs-descriptor-attributes. Found by a model tester of the part `specs`.

**Symptom.** A time advanced once for each node.

**Cause.** A reader has the real inode on all nodes, and only the calls with a path were wrapped.

**Fix.** Before such a call, another node's descriptor moves to its private copy, and rank 0 journals the first
attributes.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** The other nodes copy the file. `fstat` on a slow node can still see rank 0's change early.
