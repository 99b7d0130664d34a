# Ensemble members ran almost serially

Case: requeues-member-loop-runs-serially. Found by a model tester of the part `requeues`; a regression of the fix in bug-engine-known-type-delays-stop.md.

**Symptom.** `for member: for 1,000 steps: launch` took twice as long on 8 workers.

**Cause.** The limit of 128 unfinished tasks for each tile held one member's chain, so issuing did not reach the next.

**Fix.** The limit is suspended for one window at the start, and after each sign of that order: half the limit behind the oldest operation, one is issued that depends on none in
flight, or that lies 64 tile counts after its predecessor in the stream. Seven layouts (members as tiles or as fields, on 1 to 4 nodes, with and without halos) are again
as fast as without the limit; four of them had been 1.6 to 2.2 times slower.

**Rejected.** Exempting a node with an idle worker. A stencil has one at the end of most steps, and its window then fills within 8 ms.

**Test.** The case. **Cost.** A program with that order, or with a task in each step that depends on no recent one, has only the former bounds on the delay of a stop.
