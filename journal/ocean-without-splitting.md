# The ocean step without splittable kernels

## Problem

C5 asks for 1.6 and 2.0 times plain MPI's rate on 16 cores, at 9 MB and 300 MB for each core, from a program that declares neither write-discard
nor splittable kernels. So [wavefronts](wavefronts.md) and their pooled temporaries do not apply, and only the order and the location of whole tasks remain.

All runs here use the program of the case with contiguous rows, on 16 of 32 virtual EPYC CPUs. Its explicit first checkpoint is removed, which
precedes the timed steps, and the large size has no automatic ones either. Every checksum equalled MPI's.

## Roofline and profile

A step reads 142 three-dimensional arrays, updates 20 and overwrites 46. Counted as STREAM does, that is 228 passes: 30.6 GB at the large size.
`reprise-triad` measured 68 GB/s (67-70) on these cores, so **without reuse a step takes 450 ms.** MPI took 352 to 413 ms, and is thus bound by the memory.
Twice its rate leaves time for 13 GB, so more than half of all passes must hit a cache. A tile of 128 x 16 columns has 0.6 MB in each of its 34 fields, against 1 MB of L2 for a core.

The small size has 0.7 GB of passes in a step, which would take 10 ms. MPI takes 3.6, so it already runs mostly from the caches.

| Share of the samples, %; one run | Kernels | Copies | Runtime | Waiting | Operating system | Kernels, ms of a step |
| --- | --- | --- | --- | --- | --- | --- |
| Small, MPI | 58 | 3 | | 32 | 7 | 2.1 |
| Small, 16 nodes | 50 | 7 | 10 | 25 | 8 | 3.1 |
| Small, one node with tiles of 32 x 12 | 82 | 13 | 4 | 2 | 0 | 4.4 |
| Large, MPI | 73 | 0 | | 27 | 0 | 301 |
| Large, one node with tiles of 128 x 16 | 89 | 7 | 3 | 1 | 0 | 218 |

- **Small: the target is at the limit of this processor.** A step of 3.6 / 1.6 = 2.25 ms is hardly more than the kernels' own time under MPI. One node removes MPI's
  waits, but its kernels take twice as long. Halved tiles compute more margins, and stolen tasks fetch their arrays from another core. We did not separate the two.
- **Large: nothing waits,** and the runtime and its copies have 10%. Only more reuse can help.

## Attempts

Commit 66b2d2bc has a switch for each, and 6282fbfb reverts it. One node of 16 workers; ms for a step in three rounds, the second in reverse order. The runs lasted
3 to 6 s, which is less than the targets ask for.

| Small | Rounds | Rate over MPI's |
| --- | --- | --- |
| MPI | 3.58, 3.62, 4.38 | |
| 0.5.0 | 4.64, 5.19, 5.03 | 0.77 |
| No switch | 5.34, 5.63, 5.28 | 0.67 |
| One tile for each worker | 5.36, 4.78, 3.89 | 0.76 |
| Always compiled, so nothing is stolen | 5.18, 4.75, 6.40 | 0.69 |
| Stealing only after 150 µs instead of 10 | 4.90, 4.89, 4.40 | 0.74 |
| A tile's next task stays on the worker that stole the previous one | 5.17, 5.31, 4.44 | 0.69 |
| Transparent huge pages | 4.51, 5.08, 4.06 | 0.79 |
| 16 nodes: 0.5.0; no switch | 4.47, 5.17, 5.85; 6.23, 5.88, 5.98 | 0.75; 0.62 |

| Large | Rounds | Rate over MPI's |
| --- | --- | --- |
| MPI | 413, 411, 352 | |
| 0.5.0 | 235, 230, 194 | 1.79 |
| No switch | 246, 233, 230 | 1.68 |
| A tile's next task stays on its thief, and precedes the tasks of other tiles | 223, 223, 202 | 1.84 |
| A window of 65,536 operations, with issuing up to a second ahead | 214, 212, 192 | 1.93 |
| Transparent huge pages | 214, 226, 221 | 1.82 |

The ratios are medians of the rounds' ratios. In the first round, the runs of MPI and those without a switch were profiled, which slows them.

## The final code

The small size at 28bd9ce1, in three rounds of 2,100 steps and 8 to 13 s. MPI took 4.45, 5.41 and 4.39 ms. The large size was not repeated.

| Rate over MPI's | 0.5.0 | Now |
| --- | --- | --- |
| 16 nodes | 1.09 (0.88-1.19) | 1.00 (0.83-1.24) |
| One node | 0.94 (0.93-1.03) | 0.85 (0.77-0.89) |

C5 is missed at both sizes, with 1.00 and 1.68. One node was slower than 0.5.0 in every pair of both series.

## Decision

None is kept. No attempt reaches a target, and nearly every switch beat the run without one by 5 to 15%, so those three runs may have been slow by chance.
Huge pages had shown no gain in three earlier series.

The larger window is the one to repeat in long runs: it was the fastest of the current code in two rounds and within 1 ms of that in the third. A step has 11,008 tasks, and `IssueLimit` allows 16,384 on
16 workers whatever `window_size` is, so that option alone cannot show it. Its price is a checkpoint or a new tile map that takes effect up to a second later.
