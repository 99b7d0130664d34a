# Work arrays, declarations and wavefronts

## The problem

On the ocean step (`benchmarks/ocean`), 0.3.0 ran at 0.72 of plain MPI's rate with 9 MB for each core, and at 0.90 to 1.32 with
300 MB. A hand-written row wavefront with pooled temporaries reached 2.06. The targets were G1 (1.0), G2 (1.3 and 1.6) and G3 (2.0).

All times are from 16 of the 32 virtual CPUs of an otherwise idle machine on a busy host. **MPI's own step varied from 3.7 to
7.3 ms, and from 363 to 564 ms**, where the earlier study had 4.7 and 264. Memory bandwidth was scarcer than then, which favours the
wavefront, and a difference below about 15% is not established.

## Decisions

**A work array's ghost cells are elements of its tile** (`Stencil::local`). Checkpoints, migrations, remote tasks and the sequential
mode then needed no new code. A flag on an ordinary field would have kept the numbering of elements, but changed all four. The
price is a second partition, and a flat array in `reprise export`.

**Write-discard zeroes them.** Keeping their values would leave no value dead, because margins differ between kernels. Leaving them
undefined would make checksums depend on the schedule. Zeroing takes about 5% of the kernels' time at the small size.

**A strip looks like a smaller tile**, so loops over owned cells and NumPy slices work unchanged. The first design gave the margin to
the first and last strip. Every ring buffer would then have needed two more rows, about twice its size, so ghost rows are strips too.

**Chains are found in the ring, when a task is about to run.** Nothing is stored with a trace, so nothing is invalidated. An edge from
each splittable task to the previous one of its tile means that no other worker can take a member. Claiming members without that
edge would have left stale entries in the ready queues. Finding chains costs 3% of the kernels' time at the small size.

**Temporaries use pages that are mapped twice**, because views are affine. Moving the carried rows instead was estimated at 5 to 8%.

**The longest chain is not the best.** It ended after the slopes and before their only reader, so three more arrays went to memory.
A chain now ends before such short-lived values. That was seen in a log of the chains, and not timed by itself.

## Each change by itself

Medians of 3 alternating runs of 6 steps (large) or 7 runs of 150 to 200 steps (small), without checkpoints.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Wavefront; large, one node, tiles of 128 x 16 | 300 ms | 239 ms | Yes |
| Temporaries in ring buffers; tiles of 128 x 64 | 184 ms | 148 ms | Yes |
| Chains of up to 32 tasks instead of 9 | 158 ms | 148 ms | Yes |
| A window of 32,768 operations; tiles of 128 x 16 | 239 ms | 188 ms | No: its cost for short tasks is unknown. `--option window_size` sets it |
| Ghost cells filled by their own operation, for tasks that are not splittable | 251 ms (241-300) | 288 ms (286-291) | No. Only chained tasks have it |
| Transparent huge pages; large, one node and 16 nodes | 154 and 211 ms | 148 and 253 ms | No |
| The same at the small size, in two series | 7.05 and 6.90 ms | 7.26 and 7.04 ms | No |
| Binding to cores; small, and large on one node | 7.26 and 288 ms | 7.37 and 304 ms | No |
| Spinning without `sched_yield`, bound | 7.37 ms | 7.82 ms | No |
| Fields start 7 cache lines apart; small, in two series | 7.51 and 7.35 ms | 7.05 and 6.63 ms | Yes |
| A full window reopens by a sixteenth at a time; small | 8.59 ms | 6.63 ms | Yes |
| A busy node polls its idle sockets every 2 ms, not 250 us; small | 8.69 ms | 6.63 ms | Yes |
| Strips of 8, 20 and 32 KiB; small | | 7.18, 7.12 and 7.26 ms | 32 |

The three rows with 6.63 ms share one series. Its minima were 6.66, 6.91 and 6.38 against 5.98 ms, so the medians overstate those
gains. Strided ghost copies were not timed alone; in profiles, all copies of a small step now take as long as MPI's, 0.2 to 0.4 ms.

We had expected huge pages and binding to matter, and the copies to explain G1. What remains there is bookkeeping: 0.3 to 0.5 ms for
the 220 operations of a step, spread over 40 functions, which we attribute to the kernels evicting their code and data. 176 of those
operations are transfers. Joining a peer's fields into one operation would be the next step.

## Results

Speedup over MPI in runs of 8 to 35 s with default options. One of the three rounds of the large size hit the time limit of the series.

| | 0.3.0 | Now | Target |
| --- | --- | --- | --- |
| G1 with both declarations | 0.56 (0.46-0.79) | 0.91 (0.87-1.48) | 1.0 |
| G1 with work arrays only | | 0.88 (0.86-1.07) | |
| G2, 16 nodes | | 0.89, 0.88 | 1.3 |
| G2, one node | 1.29, 1.33 | 1.37, 1.26 | 1.6 |
| G3, one node, tiles of 128 x 64 | | 2.92, 2.90 | 2.0 |
| G3, 16 nodes of one tile | | 1.03, 1.28 | |

In runs of 6 steps without checkpoints, the last four rows were 1.51, 1.62, 3.38 and 2.36. Checkpoints of 5 GB with three replicas on one
disk seemed the likely cause of the difference. They were not: see [large-tiles.md](large-tiles.md). Write-discard gains nothing without splitting: values share
memory only inside a wavefront.

Time over Open MPI's on 8 cores, as medians of 3 runs of about 10 s. Four such runs shared the machine, and those of 0.3.0 had other
neighbours than the rest, so the rows that depend on memory bandwidth compare badly.

| | 0.3.0 | Now | Target |
| --- | --- | --- | --- |
| M1 to M4 | 1.72, 3.5, 1.28, 0.96 | 1.79, 3.2, 1.29, 1.25 | 1.0, 1.25, 1.03, 1.2 |
| M5 | 0.89, 1.14, 1.34, 1.18 | 1.37, 1.23, 1.21, 1.52 | 1.1 |
| M6, one short search: mean; worst | 9.7; 22 | 10.4; 29 | 2; 4 |
| M7, explicit and implicit | 1.09, 1.22 | 1.08, 1.11 | 1.0 |
| M8, stencil; conjugate gradients | 1.96, 0.81; 1.58, 0.81 | 1.49, 1.12; 2.97, 1.30 | 1.25, 1.0 |
| Replayed and analyzed empty task | 62 and 507 ns | 60 and 507 ns | Keep |
| Replayed launch of another node | 8.0 ns (7.9-13.6) | 14.8 ns (10.5-15.7) | Keep |
| Efficiency of `dunmere` at 800 tiles | 89.7% | 91.5% | Keep |

Direct alternation on a loaded machine confirmed the loss of the small halo over TCP (15 against 22 us), but not those of M4 and the
small conjugate-gradient case.

## Testing

`tests/runtime/random_chain_test.cpp` interrupts random chains at each position with a changed launch, a read, a dump, a write, a
replaced field or a checkpoint, and moves tiles at random fragments. 500 further seeds of each passed, and so did both sanitizers.
