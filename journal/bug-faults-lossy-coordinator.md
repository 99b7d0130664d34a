# A coordinator that loses incoming packets keeps its rank

Case: faults-lossy-coordinator. A lead of a model tester of the part `faults`.

**Symptom.** With half of node 0's incoming packets dropped, 5 machines restarted up to 10 times in 60 to 70 s without a checkpoint, down to node 0 alone.
With the loss in both directions or only outgoing, another node took over within 16 s in 6 of 6 runs.

**Cause.** The peers still heard the coordinator, so only it had a suspicion, and a succession removes the suspect unheard.

**Fix.** The third time that a coordinator ends an epoch for a silent peer of its own, with no new checkpoint and no epoch of a minute between, it names itself as the suspect and
postpones its election. Ranks 1 and 2 then replace it. Eight runs with the random loss had a checkpoint without node 0 after 17 to 54 s, builds included.

**Test.** The case. It drops one peer's packets in each epoch, since with random loss the outcome depends on chance with and without the fix.

**Cost.** Three real silent failures in quick succession also move rank 0. The former coordinator rejoins as a spare.

**Not covered.** At 15% loss no link is silent for a timeout. The run then keeps all nodes and its checkpoints, at a thirtieth of its rate.
