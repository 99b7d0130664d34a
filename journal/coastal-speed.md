# Coastal model: start-up, memory and kernels

Except in the last section, every figure comes from a 32-core VM with a load average of 60 to 360.

## Problem

Every node runs the main program. Refining to 10.6 million triangles there would cost each node more than 1 GB and a
partition of the whole graph. The target for the step is 12 times the sequential rate on 16 cores, or the bandwidth limit.

## Refining in tasks

The main program partitions the coarsest refinement that gives each tile 16 triangles ("patches"). A patch's children
are a regular lattice with closed-form indices, so a task builds its tile's cells and edges from its own patches, and the
main program needs only the halo lists. Recursive bisection numbers neighbouring tiles close together with no extra pass.

Albemarle-Pamlico refined four times (10.6 million triangles, 2,048 tiles): 6.1 core-seconds in all, of which METIS is
0.23 s and the kernel 1.9 s. The largest of 16 nodes peaks at 173 MB, and of 64 nodes at 81 MB. One NetCDF file for the
mesh would put all of it on one node, so a snapshot is 41 stripes, which raise the peak on 16 nodes to 256 MB.

## Kernels

User CPU seconds of `coastal --refine 3 --steps 40` on one core, three alternating runs:

| Version | Runs | Gain by itself |
| --- | --- | --- |
| Edges in blocks of 64, meant to vectorize | 5.15, 5.14, 5.71 | |
| Really vectorized | 3.37, 3.77, 3.72 | 1.5 |
| `flow` prefetched while `next` is zeroed | 2.86, 2.85, 3.13 | 1.2 |

Wrong guess: I wrote the first version for the vectorizer and assumed that it had worked. The profile showed scalar
instructions. GCC 12 gives up on a loop that copies a struct (`const EdgeShape shape = shapes[index]`), and on a struct
of five floats. A reference, and moving the fifth float to its own field, fixed both. After that, 54% of the edge loop
was one load: the first touch of the right cell.

Three tracers share one field and one pass over the edges: about 130 bytes a cell, against an estimated 240 for a task each.

## Scaling: not established

At 2.1 million triangles, three rounds:

| | Steps/s | Over sequential |
| --- | --- | --- |
| `--sequential` | 2.50, 2.27, 2.43 | |
| 1 node, 16 workers | 14.8, 12.3, 13.9 | 5.4 to 5.9 |
| 16 nodes | 8.1, 6.4, 7.1 | 2.8 to 3.3 |

That misses 12, but 16 cores were never free. The triad bandwidth available between the runs (mean 10 to 18 GB/s, best
30) allows 6 to 18 steps/s, and suffers from the same load. Repeat this on an idle machine before concluding anything.

With other jobs on the cores, spinning nodes were 9 times slower than blocking ones (Shinnecock on 16 nodes: 38 against
349 steps/s), so the tests turn spinning off.

Not tried: a halo four cells deep, which would run all substeps in one task, in cache, with one round instead of four.

## Weighting the partition: no gain

On an idle machine 16 nodes reach only 7.9 times the sequential rate, and 16 workers 11.2. `reprise explain` showed two
nodes with dry tiles at 35 to 55% of the others' busy time, so I guessed that imbalance was the cause. I gave METIS a
weight of 3 for a patch with a corner below +0.5 m, and 1 otherwise. Steps/s, three alternating runs:

| | Equal triangle counts | Weighted |
| --- | --- | --- |
| Lagoon, `--refine 4`, 16 nodes | 28.0, 34.9, 35.8 | 29.2, 31.6, 33.4 |
| The same, 16 workers | 46.5, 46.1, 41.4 | 44.4, 43.3, 43.3 |
| Albemarle-Pamlico, `--refine 3`, 16 nodes | 23.6, 23.0, 24.5 | 23.1, 24.6, 22.4 |
| The same, 16 workers | 31.9, 31.4, 31.7 | 31.2, 31.6, 31.6 |

The guess was wrong, or a saturated memory bus hands an idle node's bandwidth to the others. The change is commit 5cb708a,
which the next commit reverts. Why 16 nodes are 1.4 times slower than 16 workers is still open.
