# Figures to keep: 0.8.0 beside 0.7.0

The builds alternated on an idle virtual machine of 32 EPYC CPUs, with equal checksums. `stream_shapes` has none, and `launch-cost` and the Python benchmark check themselves.
**Runs lasted 1 to 7 s,** less than the targets ask for, so that there could be more of them. Each figure is a median with its range. One-core runs ran eight at a time, eight of each build. The others have 2 to 4 pairs.

The code had [serial fragments](serial-fragments.md) and [delayed stealing](stealing-grid-tiles.md), but not this round's changes for separate machines.
A star marks a second series of 4 to 13 pairs, after the [fix of the service threads](bug-service-threads-stall-local-nodes.md). It repeated most figures that had looked worse.

| Figure | Floor | 0.7.0 | Now |
| --- | --- | --- | --- |
| `dunmere` replayed, explicit and implicit, %; 2 nodes of a busy machine | 99.99 | 99.998, as recorded | 99.998, 99.998 |
| Replayed with wet/dry changes, %; likewise | 99 | 99.93, as recorded | 99.93 |
| Analyzed for a changed call among 30,400 and 304,000; likewise | 100 | 48, 121 | 48, 121 |
| Memory after 200,000 steps of 64 tiles over that at step 2,000; likewise | 1.05 | 1.05, 1.06 | **1.06, 1.08, 1.13** |
| The time of a step in those runs, which the machine's load dominates | 1.05 | 0.47, 0.74 | 0.28, 0.94, 1.25 |
| Period of 2 million launches | 99% in 650 MiB | 100% in 646 | 100% in 647 |
| Loops of varying length, % | 97 | 99.98 | 99.98 |
| Slowest step over the first, `halo 1` | 3 | 1.0 | 1.0 |
| The same for `wide_read`; undecided, as in 0.7.0 | 3 | 2.0 (1.4-3.2) | 2.9 (1.9-3.4) |
| Tracing a stream with no repeats | 1.10 | 1.06 | 1.03 |
| 1,000 nodes: the largest, MB | 64 | 31 (31-32) | 32 (30-33) |

| Figure | 0.7.0 | Now |
| --- | --- | --- |
| Replayed empty task, ns | 65 (62-75) | 64 (63-68) |
| The same in index launches | 35 (34-36) | 35 (35-36) |
| Another node's launch in `stencil`, ns | 10.6 (9.9-18.3) | 9.6 (9.6-16.5) |
| Analyzed empty task, ns | 544 (538-560) | 560 (556-586) |
| A subset that is used once, µs | 1.48 (1.37-1.60) | 1.51 (1.42-1.68) |
| `launch-cost` of another node in C++, C and Fortran, ns | 9.5, 21.7, 28.3 | 9.7, 22.3, 28.1 |
| Local | 54, 127, 145 | 54, 113, 142 |
| Python's direct call, single launch and index launch, µs | 5.3, 11.5, 6.7 | 5.6, 12.0, 6.8 |
| Halos on 16 nodes, µs * | 2.14 (1.76-2.79) | 2.22 (1.99-2.37) |
| Halos and a task of 100 µs | 120 (118-121) | 122 (120-123) |
| Halos of 1 MiB | 3,102 (2,758-3,650) | 2,964 (2,820-3,104) |
| A blocking all-reduce on 16 nodes, µs | 7.8 (6.6-8.2) | 7.7 (7.5-9.1) |
| The same with 2 workers | 9.0 (8.3-10.7) | 6.6 (6.5-6.6) |
| `poisson 64` on 16 nodes *, 4 and one, s | 1.54, 2.19, 0.95 | 1.47, 1.99, 0.94 |
| `poisson 256` on 16 nodes, 4 and one * | 0.86 (0.78-1.35), 1.48, 0.89 | 1.02 (0.80-1.59), 1.39, 0.92 |
| `poisson 1024` on 16 nodes and one | 2.54, 2.23 | 2.39, 2.30 |
| `advection 128` on 16 nodes, 4 and one * | 2.06, 2.09, 0.96 | 2.05, 2.04, 1.01 |
| `advection 4096` on 16 nodes * and one | 1.41, 2.42 | 1.38, 2.09 |
| `dunmere` at 800 tiles, efficiency * | 0.882 (0.874-0.891) | 0.877 (0.870-0.882) |
| `dunmere` with a tile for each node, steps/s | 159 (154-162) | 161 (154-165) |
| The storm on 24 nodes, efficiency over 100 steps | 0.75 (0.69-0.76) | 0.75 (0.73-0.75) |
| `hot-tiles` on 24 nodes, steps/s | 47.0 (46.9-48.7) | 48.1 (46.6-48.4) |
| `coastal --refine 3` on 16 nodes, steps/s | 242 (231-243) | 241 (221-256) |
| The small ocean step on 16 nodes, ms * | 6.4 (5.3-7.4) | 6.2 (5.8-7.1) |
| The same on one node * | 5.6 (4.2-6.4) | 5.4 (4.0-6.1) |
| Halos over TCP, µs | 29.9 (29.2-30.9) | **35.8 (35.0-44.9)** |
| All-reduce over TCP, µs | 69 (66-80) | **91 (88-95)** |
| 1,000 nodes: start-up, s; the floor is 15 | 8.4 (8.4-8.4) | **9.2 (9.1-9.3)** |

## What is worse

- **Small messages over TCP,** by 20 and 31%. That is 3 µs for each of a round's 2 halos, and 5 µs for each of its 4 stages. [Encryption](frame-encryption.md), which fixes a bug, was measured at 3 µs a message. We did not time it by itself here.
- **The start-up of 1,000 nodes,** by 9% in two pairs. The cause was not searched.
- **The memory of a long run** ends at 33.5 MB instead of 32.5. Both builds miss the floor. The cause was not searched.
- **An analyzed task,** by 3%, and **halos with a task,** by 2%, which was measured before the fix of the service threads.

Not measured: replay while tiles move, the fault counts, the other uneven loads, the large ocean step, and the figures on failures, large states, drains and histories.
