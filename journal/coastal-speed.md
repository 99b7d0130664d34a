# Coastal model: start-up, memory and kernels

Up to "Weighting the partition", every figure comes from a 32-core VM with a load average of 60 to 360.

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
which the next commit reverts.


## One task for four substeps

A step had five halo rounds and moved 820 bytes for each triangle. Now a tile has a halo four cells deep and runs all
substeps in one task: two rounds and 355 bytes. A tile and its neighbour must get the same bits for the cells that both
compute, or water is lost. Scattering edge fluxes makes the order of a cell's sum depend on the tile, so each cell now
computes its own three fluxes. That is twice the arithmetic, with no scatter. Edges are gone from all libraries.

Steps/s on the lagoon at `--refine 4`, on a quiet machine, three alternating runs. Fluxes had double precision here.

| Version | 16 nodes | 16 workers |
| --- | --- | --- |
| Before (sequential: 4.58, 4.76, 4.63) | 32.3, 32.1, 33.0 | 51.3, 51.5, 52.1 |
| Fluxes by cell, `halo_depth = 1` | 28.4, 30.3, 28.9 | 42.1, 46.3, 43.2 |
| `halo_depth = 4` | 42.4, 42.6, 42.8 | 61.3, 67.8, 61.1 |
| And dry tiles spread evenly (sequential: 5.16, 5.23, 5.21) | 42.7, 47.7, 46.2 | 62.5, 68.7, 56.3 |
| That version without software prefetch | 45.4, 43.2, 46.1 | 64.6, 58.9, 66.3 |
| That version with the CFL future 6 steps late, not 2 | 44.1, 46.1, 45.4 | 61.1, 70.0, 59.2 |
| That version with blocks of 64 cells, not 32 | 44.8, 46.7, 43.7 | 56.7, 64.3, 60.5 |
| That version with 512 tiles, not 256 | 43.2, 43.2, 43.5 | 58.0, 64.1, 58.9 |
| That version with huge pages (`glibc.malloc.hugetlb=1`) | 44.3, 45.1, 49.0 | 60.8, 66.2, 64.0 |

Fluxes by cell lose 10 to 15% by themselves, and the deep halo then gains 1.45. Spreading the dry tiles gains 8% on
nodes: the busiest node went from 1.17 to 1.06 times the mean. Unlike weights, it keeps tiles equal, and a tile with one
wet cell is computed whole. The other four changes are within the noise, and only the prefetch was kept.

Wrong guess: I estimated 10 cycles for a cell and substep, and measured 26. I blamed latency, and tried shorter loops,
`-fschedule-insns`, a separate loop for the square roots and a constant trip count: 7.8 to 10.3 ns, the same from 128 to
8,192 cells. The loop simply has 80 instructions for each cell. The rest is from a busy machine, where two builds of
the same code differed by 8%.

| Change | Result |
| --- | --- |
| Fluxes in single precision, sums and state in double | 16 workers: 84.4, 83.2 to 102.7, 92.5. The annulus errors agree to 5 digits |
| Prefetch again, now that the arithmetic is shorter | 108.1, 91.4, 96.2 to 117.8, 121.0, 115.5. I had just removed it |
| Tracers with branch-free vector loads | 14.8% of the samples before and 14.6% after: they wait for memory. Not kept |
| Pinning each node to a CPU | 68.8, 65.7, 68.4 to 63.5, 66.8, 71.3. Not kept |
| At least 32 triangles in a default tile | 96 triangles had slowed from 31 to 40 us a step; now 17 against 49 |

Single precision failed twice. Summing a cell's impulses in it made the energy depend on the tiling by 2e-9, so they are
summed in double. And a film that is dry in double precision can be wet in single: one tile then moved water while the
tile across the edge was skipped, and 7e-9 of the volume vanished in a step. `may_be_wet` and a test cover that.

Fluxes by cell also doubled the time of the implicit solver's assembly and update, until they were vectorized. GCC runs
the last iterations of a loop one by one if it reads only one member of a structure, which in a block of 32 cells is a
quarter of them. Copying the member first gained 14 to 18% of a step on Shinnecock Inlet.

## Why nodes are slower than workers

Not the runtime's messages, which I suspected: a substep task takes 416.5 us on average in both configurations, and over
a whole run the busiest node has 1.06 times the mean work. But this VM's CPUs change speed. The same kernel on the same
CPU takes 8 ns or 13 ns a cell, for seconds at a time, presumably with the load on its hyperthread. Sixteen copies of one
small run, started together, ran at 1,220 to 2,150 steps/s. In the timeline, over windows of 16 steps, the slowest node
takes 1.36 times the mean for its solver tasks, and the ratio of the rates in that run was 1.29. Workers steal from a slow
CPU. Nodes cannot, and a halo lets a node lead its neighbour by only about a step. Closing the gap needs tiles that move.

## All changes together

Steps/s on a quiet machine, three alternating runs, before the fix of the next section. The checksums of all
configurations were equal.

| | Version 0.1.0 | Now |
| --- | --- | --- |
| Lagoon, 2.1 million, `--sequential` | 4.08, 4.55, 4.49 | 5.87, 5.32, 4.92 |
| 16 workers | 44.9, 50.0, 43.6 | 64.7, 67.7, 66.0 |
| 16 workers with huge pages | | 66.2, 68.8, 79.5 |
| 16 nodes | 28.8, 31.4, 30.0 | 54.0, 50.1, 48.5 |
| Albemarle-Pamlico, 10.6 million, 16 workers | 6.0, 7.5, 5.9 | 11.3, 11.9, 6.4 |
| 16 nodes | 7.4, 7.1, 6.7 | 9.2, 9.3, 9.5 |
| Lagoon, 524,288, implicit, 16 workers | 3.5, 3.7, 3.5 | 4.1, 3.4, 3.6 |
| 16 nodes | 29.0, 38.5, 37.0 | 44.1, 48.1, 55.1 |
| 96 triangles, `--sequential` | 24,584, 24,578, 14,098 | 65,042, 65,436, 64,596 |

By medians, workers reach 12.4 times the sequential rate and nodes 9.4. On nodes, the busiest has 1.06 to 1.11 times the
mean work, and the critical path is 80 to 90% tasks, 2 to 11% messages waiting to be flushed and 5% scheduling. A substep
task took 720 to 760 us there against 416 us on the development machine, so single precision gains less on it; I did
not find out why.

## Sleeping workers all woke together

The implicit solver was 10 times slower on 16 workers than on 16 nodes. My first guess, too short a spin, changed
little. `--option may_spin=false` reproduced it: whenever the spin policy stops spinning, workers sleep on a
`std::atomic<bool>`. libstdc++ has no futex for one byte, so it parks such waiters on a shared word and wakes all of them
at each notification. With `std::atomic<int>`, 2.2, 1.6 and 2.2 steps/s became 36.4, 33.1 and 34.6.

## One message round (issues 13 and 14)

Single runs on a shared machine unless stated.

| Change | Result |
| --- | --- |
| CFL minimum every 20 steps; forcing and time as arguments; tracers export border concentrations right after the solver | 7 index launches and a reduction in a step became 4 and none |
| A tile that stays dry is neither scanned nor copied; explicit kernel on whole blocks | With the above, one core at `--refine 3`: 25, 27, 30 to 40, 40, 46 steps/s. Not measured apart |
| More prefetching, and the store fused into the last substep | 39, 40, 43. Not kept |
| `-fschedule-insns`, a split update loop, blocks of 64 | 4.5 to 6 ns for a cell and substep, all within the noise. Not kept |
| Ghost cells, with no halo layers or ordinals | 8 nodes: 219, 211 to 237, 229 steps/s, and less code |
| Chebyshev preconditioner of degree 3 over the deep halo | Implicit, one core: 3.8 to 5.1 steps/s, and a quarter of the reductions by its convergence rate |

Roofline: a substep has about 23 vector operations for a cell, and a shared core here retires 8.3 in a nanosecond, or half
as many conversions. With the square roots that is about 4 ns; the kernel alone takes 4.7 to 5.2 ns. Wrong guess: I expected a
factor of 3 from the kernel. In the model a substep takes about 9 ns, since a tile's 1.3 MB exceed the L2 cache.

The lagged wait first made 8 nodes slower than the release: 74 against 175 steps/s. A node with 20 steps in flight held
the reduction's frame for 100 ms, while its peer's program was blocked on it. Bounding that hold by the cost of a send
gave 240.

On 64 separate machines, `--refine 5 --tiles 1024 --steps 700` ran at 36, 43 and 36 steps/s, migrations included, against
the release's 25. Its tasks take 9.5 ms of each node's step. The implicit solver at `--refine 3` ran at 9.7 against 2.7.

Steps ended in bursts there, with a median of 0 ms. An operation that no message follows had the lowest priority, and
retirement is in order; with a floor under its priority the median was 13 ms. A log of the steps then showed every tenth
one at about 120 ms: the time series waited for its sum, which was held at each level of the tree. The sum is now stored
40 steps later, and a hold with no transfer to join is shorter. Wrong guess: that holds on idle nodes were the cause.
Limiting them to 8 flush costs gave 34 steps/s against 36.
