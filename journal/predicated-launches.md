# Predicated launches

## Problem

A convergence loop waited for its residual in every iteration, so no node could issue ahead.

## Options

Only the chosen ones were built.

- *Skip the operations in the engine.* The recording would depend on the value, and both ends of a transfer would need it.
  Instead the predicate is one more future of the launch, and the worker tests it just before it calls the task. Staging,
  write-back and the identity of a reduction then need no change, and the sequential mode shares the test.
- *A future of bool.* A task would compute it from the residual on one node, and an index launch would need a second
  collective to replicate it. A threshold on the reduced value needs neither.
- *A scope that predicates every launch in it* would reach into libraries, but costs every launch a test, and has no place
  for each task's default.

## Costs

Single runs. A replayed empty task takes 45 ns, 69 ns with a future argument, and 79 ns with a predicate.

With empty tasks on 4 nodes of one machine, an iteration with a sum took 2.7 us with a wait, and 3.8 us predicated with a
wait in every 8th. The dependence on the sum remains, so on shared memory predication alone gains nothing: it is for loops
that have other work to overlap, or a test that lags.
