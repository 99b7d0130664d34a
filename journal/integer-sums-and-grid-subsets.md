# Integer sums, skipped reductions and subsets of other grids

**Problem.** Four `int32` results of 2^30 summed to 0. A skipped `Min` task changed a NaN's payload. A box of one grid read ghost cells
of another.

## Sums

| Option | Result |
| --- | --- |
| Widen the result | Changes the type of `reduce` in four languages, and does not help `int64` or fields |
| Throw in the collective | Only the root sees it, so the program cannot catch it alike on all nodes |
| Chosen for futures: add in 128 bits, and give the future a marker value | It reaches every node, the wait log and checkpoints like any value. `wait` throws, and other consumers fail the run |
| Chosen for fields: check each addition | Folds run in program order, so the outcome is that of the sequential mode |

Sums of `uint64` stay modular. `compute_checksum`, the coastal model, the benchmarks and the fault workloads add hashes with them, as do their stored runs,
and `numpy.sum` wraps too. Floating-point sums compile to the same code as before.

## Skipped reductions

No identity leaves every bit alone: a signaling NaN is quieted, and rounding downward turns 0.0 + -0.0 into -0.0. A skipped task now sends no operands.

## Subsets

A box, a tile and the whole of a grid remember their cells. That is part of the subset's key, so validation happens once for a recorded launch, but not of its
hash, which stored runs depend on. Translating the box to the field's grid would need a subset for each pair of grids; a refusal needs none.
