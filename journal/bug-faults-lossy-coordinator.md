# A coordinator that loses incoming packets keeps its rank

Cases: faults-lossy-coordinator, requeues-three-silent-peers-depose-rank-zero. A lead of a model tester of the part `faults`.

**Symptom.** With half of node 0's incoming packets dropped, 5 machines restarted up to 10 times in 60 to 70 s without a checkpoint, down to node 0 alone.
With the loss in both directions or only outgoing, another node took over within 16 s in 6 of 6 runs.

**Cause.** The peers still heard the coordinator, so only it had a suspicion, and a succession removes the suspect unheard.

**Fix.** A coordinator remembers the peers whose silence has ended its epochs since the last checkpoint. Once three of them (two of three nodes) have been members again without a restart, it names itself
as the suspect of the next silence and postpones its election. Ranks 1 and 2 then replace it. An epoch of a minute clears the record too.

**Regression of the first version.** It counted three silent peers, whether or not they returned, so three real failures moved rank 0 off a healthy machine. That stopped a run whose
log existed only there (requeues-three-silent-peers-depose-rank-zero, found by a model tester of the part `requeues`).

**Tests.** Both cases. The first drops one peer's packets in each epoch, since with random loss the outcome depends on chance with and without the fix.

**Cost.** Three different nodes that pause and return, and a fourth silence, all between two checkpoints, also move rank 0.

**Not covered.** At 15% loss no link is silent for a timeout. The run then keeps all nodes and its checkpoints, at a thirtieth of its rate.
