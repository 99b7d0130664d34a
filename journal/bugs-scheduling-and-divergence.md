# The scheduler serialized tasks, or a check accused a correct program

A heuristic of the core met a pattern that it had not been designed for.

## The checked mode accuses a correct kernel by chance

Formerly `checked-mode-accuses-by-chance`.

No case. Found by a model in the programs of `random_chain_test.cpp`, whose kernels assign a pseudo-random half of their cells.

**Symptom.** "It read beyond the ghost width" for 1 of 251 programs. Once that needed four perturbations to agree, 1,000 seeds gave no such message, and seed 708 gave "it wrote beyond
the ghost width".

**Cause.** The check of writes looks for a shifted pattern of changed cells on each row as a tile of its own. In a tile of three rows, random assignments can have it on all.

**Fix.** The pattern must also appear when each such tile is one cell narrower. A real mistake moves with the side, and a correct kernel assigns other cells there.

**Rejected.** Confirming on perturbed inputs would miss the mistakes of kernels that compare a mask with 1.

**Test.** `RandomChains.PassTheCheckedMode` includes seed 708, and uses the star stencil again, with kernels that read no corner there.

**Cost.** One more run for each row of a task that is about to be accused.

**Limit.** The checks see only outputs, so the chance is smaller but not zero. 52 of the 1,000 programs are reported for an assignment to a ghost cell that the neighbour needs. That check
compares whole and split tiles bit for bit, so their results do depend on the tiling.

## After load_fields, a rejoining node ends the run as diverged

Case: dataflow-false-divergence-after-hot-start. Found by a model tester of the part `dataflow`.

**Symptom.** "The program diverged" at the first `save_fields` after a handover, with loop state.

**Cause.** The first `save_fields` after a `load_fields` waits for a checkpoint, and that ended a fragment. A process that had jumped over the first save did so at a later one.

**Fix.** `save_fields` always ends the fragment. Only the wait depends on the flag, and an extra wait is harmless.

**Rejected.** Waiting with unreleased launches: a process that is demoted during that wait could be asked to stop inside them.

**Test.** The case. **Cost.** One more fragment for each `save_fields`.

## A rejoining node ends the run as diverged

Case: dataflow-false-divergence-after-rejoin. Found by a model tester of the part `dataflow`.

**Symptom.** Soon after a handover, "the program diverged", if the set-up had destroyed a field with wide elements.

**Cause.** A subset's weight came from the widest field before its creation. A restore lowered that width and kept the weights, so a process that had been restored
before weighed the same subset differently. Weights decide when keys are collected, and that ends a fragment.

**Fix.** A restore computes the weights of all live subsets and lists from the live fields. That also covers a jump over a step with a wide temporary field.

**Audit.** The other conditional callers of `release_launches` are the collection of keys, the replication of a future, the legacy test and `save_fields`
(see bugs-scheduling-and-divergence.md#after-load_fields-a-rejoining-node-ends-the-run-as-diverged). The rest of the registry's history is reset at a restore, replication is in the loop mark, and no process executes
below the legacy position. The bindings call `flush_launches` only on request, and through the legacy test.

**Test.** `Boundaries.OfANewProcessEqualThoseOfOneThatHasRunAndWasRestored` compares a process that ran and was restored once or twice with one that fast-forwarded or jumped.

**Cost.** Two passes over the live subsets at a restore.

## An index launch that reads one padded tile stalls

Case: dataflow-index-launch-shared-padded-tile. Found by a model tester of the part `dataflow`.

**Symptom.** A stall of 2 s and a false divergence, from 8 points and 3 nodes on.

**Cause.** A node visits only the points that concern it. For an access that all points share, that test ignored the sources of ghost cells, so their home never sent them.

**Fix.** The choice of points and the analysis of a point use one function, `find_ghost_sources`. Lists already covered the sources.

**Tests.** `GhostCells.OfOneTileReachEveryPointOfAnIndexLaunch`. Afterwards 1,582 random programs were compared with a sequential model. One differed, on the
released version too: its generator expects two writes of one field to be refused, and the runtime accepted them, presumably because that field is empty.

**Cost.** None.

## Ensemble members that begin on shared state run almost serially

Case: disks-seeded-members-run-serially. Found by a model tester of the part `disks`.

**Symptom.** Twice the time of 0.4.0. It is what remains of the regression in bugs-scheduling-and-divergence.md#ensemble-members-ran-almost-serially.

**Cause.** A chain counts as independent only if its first task's predecessors are retired. Here one has finished, but is newer than the oldest unfinished task.

**Fix.** An operation also suspends the limit if a chain of 128 operations lies between it and its latest predecessor. That depends on the order of the launches alone.

**Rejected.** Accepting a finished predecessor. A tile that has run ahead would then also suspend the limit.

**Cost.** A program that alternates between such a chain and work that does not depend on it has only the former bounds on the delay of a stop.

## Ensemble members ran almost serially

Case: requeues-member-loop-runs-serially. Found by a model tester of the part `requeues`; a regression of the fix in bugs-stop-signals.md#tasks-that-become-long-or-take-seconds-and-exchange-halos-cost-a-stop-its-final-checkpoint.

**Symptom.** `for member: for 1,000 steps: launch` took twice as long on 8 workers.

**Cause.** The limit of 128 unfinished tasks for each tile held one member's chain, so issuing did not reach the next.

**Fix.** The limit is suspended for one window at the start, and after each sign of that order: half the limit behind the oldest operation, one is issued that depends on none in
flight, or that lies 64 tile counts after its predecessor in the stream. Seven layouts (members as tiles or as fields, on 1 to 4 nodes, with and without halos) are again
as fast as without the limit; four of them had been 1.6 to 2.2 times slower.

**Rejected.** Exempting a node with an idle worker. A stencil has one at the end of most steps, and its window then fills within 8 ms.

**Test.** The case. **Cost.** A program with that order, or with a task in each step that depends on no recent one, has only the former bounds on the delay of a stop.
