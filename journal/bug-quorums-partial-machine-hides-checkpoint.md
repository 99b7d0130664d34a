# One stale node made its whole machine count as present

Case: quorums-partial-machine-hides-checkpoint. Found by a model tester of the part `quorums`.

**Symptom.** With a run directory for each node and one rolled-back disk, a resume started from before the acknowledged checkpoint.

**Cause.** The [rule for machines](bug-audits-rolled-back-machine-hides-checkpoint.md) assumed that each node reports the states of all nodes of its machine.

**Fix.** A response has a `StateScope`. A machine counts in full only if one of its nodes has merged the others' states, and otherwise with its present nodes.

**Limit.** If one machine is a quorum by itself, no wait can rule out a rollback of its disk. While all machines are present, the rule for nodes then decides alone, so
that a run on two machines does not wait for a single node.

**Cost.** Without a common run directory on each machine, a restart waits for absent nodes that are a quorum together with one machine: one node of 3 times 2, or two of 3 times 3.
