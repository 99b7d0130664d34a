# The order of tasks on large tiles

## The problem

With 300 MB for each core, `benchmarks/ocean` on 16 one-worker nodes ran at 0.89 of plain MPI's rate, and at 1.15 with splittable
kernels. Runs of 6 steps without checkpoints gave 1.51 and 2.36, so we suspected the checkpoints of 5 GB.

Times are milliseconds for a step, with tiles of 128 x 16 columns and without splittable kernels unless stated. They are from an 8-core VM
and from 16 of 32 virtual CPUs of another, both on busy hosts. Equal runs differ by 15%, and at times by 50%.

## The cause was sleeping, not checkpoints

By the interval rule, the first automatic checkpoint of this state is due after about two minutes, so none falls into the timed steps.
Runs of 50 steps on 8 cores took 181 and 254 with checkpoints, and 201 and 248 without. The rule was left alone.

The time inside the kernels rose from about 100 to 250 during the first seconds, in an unchanged order of tasks, and only on nodes. Those
slept after 1 ms without work, whereas workers steal and MPI spins. Spinning removed the rise. Our explanation, which the guest cannot
confirm, is that each wake-up draws the virtual CPU to the waker's cache until they share its bandwidth. The work on small steps found
the same cure, and set the limit of 50 ms.

## Each change by itself

Medians of 3 to 8 alternating runs of 14 to 32 steps.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Spinning through the waits; 8 nodes | 217 (183-217) | 164 (142-180) | Yes |
| 16,384 operations in flight instead of 8,192; 16 workers | 264 (248-309) | 222 (222-256) | Yes |
| Tile order: the oldest ready task of the last tile runs next; 8 and 16 nodes | 131; 363 | 127; 320 | With the next row |
| Issuing up to a second ahead; 8 nodes | 149 | 152 | With the previous row |
| Both; 8 nodes, the prototype and the final code | 149; 178 | 120; 162 | Yes: faster in 10 of 12 pairs |
| Tile order with 8 and 16 workers | 105; 222 | 122; 249 | No |
| Chains of whole tasks, with dead values in buffers of the worker; 8 and 16 nodes | 131; 363 | 136; 359 | No |
| The same with 16 workers | 222 | 254 | No |
| Those buffers alone, within the chains; 8 nodes | 126 | 131 | No |
| Transparent huge pages; 8 and 16 nodes in tile order; 16 nodes with splittable kernels | 127; 320; 181 | 148; 362; 184 | No |
| Binding to cores; 8 nodes in two series; the same two cases on 16 | 164, 149; 320; 181 | 151, 151; 265; 160 | No |

Tile order raised the consecutive tasks of a tile from 3.7 to 9.3. It needs the longer issue limit, because a step had about 2,800
operations on each node, of which 1,024 were in flight. A window of 32,768 costs an empty task about 3% on 8 workers, so only nodes
with 16 or more get a larger one.

We had expected most from the buffers, which gained 30% in the prototype of the earlier study. They held 60 to 65% of the discarded values.
But six of them take 4 MB, and a core has 1 MB of L2. Tiles of 32 x 16, whose buffers nearly fit, took 192. Switching the buffers on and off
every 2.8 s within one run gave a gain of 11% with the short issue limit, and a loss of 1% with the long one.

Binding was faster in 12 of 17 pairs, by about 6%. That is within the noise, and a task's threads would inherit the binding.

## Results

Speedup over MPI on 16 cores with default options: three alternating runs of 9 to 32 s, with equal checksums.

| | Before | Now | Target |
| --- | --- | --- | --- |
| G2, 16 nodes | 0.89 | 1.23 (1.17-1.30) | 1.3 |
| G2, one node | 1.32 | 1.65 (1.50-1.76) | 1.6 |
| G3, 16 nodes | 1.15 | 2.59 (2.43-3.35) | 2.0 |
| G3, one node | 2.9 | 3.18 (2.72-3.20) | 2.0 |

Nodes still spend a quarter of their time outside kernels, mostly waiting. For equal work their kernels took 70 to 105 ms of a step of 120.

## Other shapes and languages

The ocean model in the axis order (x, y, z), which is not splittable, with 90 x 150 columns for each of 8 cores: MPI took 90, nodes of one
tile 81, nodes of six tiles 75, and one node with those tiles 56.

At the small size, 8 nodes of one tile took 3.9 (3.1-4.7) with up to 11 migrations in 5 s, 3.4 (2.7-4.3) with `--placement static`, and 3.0
(2.3-3.9) on MPI. Tile order does not apply there, and the time was 4.0 without it.

A 2-D model with three tracers, nine kernels and four work arrays, on 4 nodes of a loaded machine. Medians of 3 runs without
declarations, and with both:

| Cells; tiles | C++ | Fortran | Python |
| --- | --- | --- | --- |
| 3,000 x 3,000; 4 | 37, 21 | 55, 27 | 211, 81 |
| 3,000 x 3,000; 100 | 27, 21 | 32, 23 | 134, 78 |
| 600 x 400; 4 | 0.31, 0.32 | 0.51, 0.44 | 4.1, 2.7 |
| 600 x 400; 100 | 0.80, 0.66 | 1.17, 1.09 | 6.0, 5.0 |

Python had the largest gap, with 43% of the samples of the third row in the kernel. glibc trimmed the heap after each task, and NumPy's
temporaries faulted it in again. With fixed thresholds, the second and third rows fell from 168 to 73 and from 4.2 to 1.8. Much of the rest is
`memmove`, probably from NumPy's buffering of strided operands. A smaller buffer might avoid that, but would change the rounding of sums.
