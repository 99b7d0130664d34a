# Compiled schedules on several nodes

## Problem

Only a run of one node compiled its recordings ([worker-schedules.md](worker-schedules.md)). Times over MPI's at ea68f614, on 16 cores of a quiet
virtual EPYC machine, as the median of three runs of 0.3 to 1.5 s:

| | MPI, µs | Roofline | 16 nodes | 4 of 4 workers | One node |
| --- | --- | --- | --- | --- | --- |
| `poisson 64` | 10.0 | 7.7 µs on plain threads, of which 2 are arithmetic | 1.58 | 2.28 | 1.01 |
| `poisson 256` | 30 | 0.88 of MPI on plain threads, on a Xeon | 1.37 | 1.78 | 1.23 |
| `poisson 1024` | 625-1,086 | MPI: an iteration touches 150 MB | 0.98 | 1.76 | 1.58 |
| `advection 128` | 6.9 | Not computed | 1.25 | 1.71 | 0.99 |
| `advection 4096` | 4,350 | MPI: a step touches 270 MB | 1.00 | 1.05 | 1.04 |

In the profile of `poisson 1024`, the kernels had 62% of the samples on one node and 48% on four, and the rest was spinning. In that of `poisson 64`
on four nodes they had 6%.

## Design

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Sends and receives | They stay in the ring with one more gate, which the event loop opens from the lanes' counters. Lanes read their states. The `TransferRunner` is unchanged | A lane of messages in program order: a node's send follows its receive, so a halo would pass through all nodes in series |
| Reductions | The event loop polls the stamps, and completes the list for the `AllReducer`. Lanes poll the future | Workers that read the transport. It has one reader |
| Changing between schedulers | A barrier that does not block issuing: later operations get the same gate, and later fragments are published late | Draining: a peer may wait outside the runtime for this node to reach a later call. Proxies for all unfinished tasks, which need the histories |
| Held frames | None while a compiled fragment is in flight | A frame could wait for a send behind the barrier, and the barrier for the answer to that frame |
| Who chooses | Node 0 measures, and sends each change down the control tree | A selector on each node: the slowest node sets all rates, so a trial alone shows no gain |
| Long launches | Tried up to 10 ms if there is at most one task for each worker | All launches: a failed trial lasts as long as issuing is ahead, and `coastal` needs stealing and rounds |
| Messages during the issuing thread's tasks | An idle worker takes the `ProgressThread`'s lease | Lane 0 waits for the launch's transfers, as MPI does: points may depend on one another, so that can deadlock. A dedicated thread costs a core |
| Preconditions and exits (C4) | [Masks over one bit for each copy](#restoring-i3) | The `ExitLog`, which skipped both in a cycle, against I3. An automaton over the order of last uses, which skips them too |

The schedules' memory now counts against the trace cache. No queue could be deleted, since every fresh analysis, wavefront and uneven load needs the
dynamic scheduler.

## Each change

One build with a switch for each change, three alternating runs of 0.4 to 2 s, and times over MPI's. Differences below 10% are noise, and
for `poisson 1024` far more, because MPI took 612 to 1,380 µs.

| Change | Case | Without | With | Kept |
| --- | --- | --- | --- | --- |
| Compiled schedules | `poisson 64`, 4 nodes | 3.17 (2.97-3.17) | 2.05 (1.91-2.15) | Yes |
| | `poisson 256`, 4 nodes | 1.69 (1.44-1.81) | 1.35 (1.22-1.39) | |
| | `advection 128`, 4 nodes | 2.14 (1.99-2.18) | 1.84 (1.57-2.07) | |
| Compiling long launches | `poisson 1024`, one node | 2.06 (1.14-2.67) | 1.35 (0.88-1.38) | Yes |
| | The same on 4 nodes | 1.72 (1.19-2.68) | 1.48 (0.67-1.75) | |
| Idle workers move messages | `poisson 1024`, 4 nodes, not compiled | 1.88 (1.27-2.85) | 1.72 (1.19-2.68); better in each pair | Yes |
| | `poisson 256`, 4 nodes | 1.45 (1.24-1.49) | 1.35 (1.22-1.39) | |
| | `coastal --refine 4 --tiles 328`, 4 nodes, steps/s over 120 steps | 74.4 (72.0-93.5) | 72.3 (65.4-83.0) | See below |
| `ExitLog` | Cycles to release a fragment of `poisson 181`, 16 tiles | 2,390 (2,290-2,430) | 1,390 (1,260-1,450) | No: it broke I3 |
| | The same with 128 tiles | 9,040 (7,230-9,120) | 1,240 (1,190-1,590) | |
| A thread that shares its CPU moves into its node's part of the mask | `poisson 64`, 16 and 4 nodes | 1.55, 2.04 | 1.52, 2.05 | Yes, for the next row |
| | `poisson 40` on 6 cores of a busy machine, 6 and 2 nodes: median µs of 7 runs | 17.1, 18.7 | 8.8, 10.8 | |
| Binding each thread instead | The same | 17.1, 18.7 | 9.2, 10.1 | No, so hwloc is still not needed |
| Running ready operations at each call after a reduction, so that issuing fills the waits | `poisson 64`, 16 and 4 nodes | 1.52, 2.09 | 1.52, 2.05 | No; removed by 0483091b |
| 16 polls of lane 0 before the issuing thread returns to the event loop | `poisson 64`, 4 nodes and one | 2.00, 0.97 | 2.05, 1.13 | No; removed likewise |
| Compiling for one worker too | `poisson 64` and `advection 128`, 16 nodes | 1.52, 1.23 | 1.57, 1.22 | No |
| Reductions of radix 4 | `poisson 64`, 16 and 4 nodes | 1.52, 2.05 | 1.63, 2.06 | No |

The cycles of a release are those of `Engine::release_operations` without the tasks that it runs, as the mean of the fastest 95%.

In that series, idle workers moved messages from 1.5 µs an operation on. That slowed short tasks, so **the first three rows overstate the gain of
compiling.** They now do it from 10 µs on. A second series, on 4 nodes and without the removed changes:

| | Dynamic, from 1.5 µs | Dynamic | Selected, from 1.5 µs | Selected | Always compiled |
| --- | --- | --- | --- | --- | --- |
| `poisson 64` | 3.40 (3.22-3.40) | 2.61 (2.35-2.67) | 2.00 (1.99-2.01) | 1.90 (1.89-1.98) | |
| `poisson 256` | | | 1.40 (1.35-1.42) | 1.41 (1.39-1.67) | |
| `advection 128` | | 1.68 (1.62-1.94) | 1.84 (1.56-2.07) | 1.74 (1.51-1.79) | |
| `poisson 1024` | | | | 1.76 (1.60-1.83) | 1.20 (1.14-1.23) |
| The same on one node | | | | 1.52 (1.03-1.66) | 1.50 (1.19-1.70) |

So compiling gains nothing for `advection 128` on 4 nodes. Over 250 steps, `coastal` ran at 76.2 steps/s (74.9-84.1) with the idle workers' service, and at 79.2
(77.4-83.9) without it. Its effect on separate machines was not measured by itself.

## First results

Figures are from the second series where that has them. Of the others, those of `poisson 64` on 16 cores are the runs without
the removed change that affects them.

| | 16 nodes | 4 nodes | One node | Target | |
| --- | --- | --- | --- | --- | --- |
| C1 | 1.52 | 1.90 | 0.97 | 1.1, 1.1, 0.8 | Missed |
| C2, 256 | 1.20 | 1.41 | 1.04 | 1.0 | Missed |
| C2, 1024 | 0.87 | 1.76 | 1.52 | 1.0 | Met on 16 nodes, within a wide range |
| C3, 128 | 1.23 | 1.74 | 1.11 | 1.1 | Missed |
| C3, 4096 | 0.99 | 1.00 | 1.04 | 1.0 | Met on 16 and 4 nodes, within the noise |
| C4 | | | 0.9; 3.8 without the `ExitLog` | 1.5 | Met, but without I3 |
| C5, small: rate over 120 steps of `benchmarks/ocean` with `declarations=0` | 0.56 (0.52-0.73) | 0.65 (0.51-0.94) | 0.85 (0.83-1.26) | 1.6 | Missed |
| C5, large: 3 steps with `declarations=1 tile_y=16` | | | 1.53 (1.52-1.72) | 2.0 | Missed |

No run lasted the 10 s that the targets ask for. A replayed empty task took 68.9 ns (67.8-69.3), against 66.5 (65.7-72.8) for 0.5.0.
Callgrind counts about 2% more instructions for it.

## Wrong guesses

- **Issuing was thought to be the serial part on 16 nodes.** Filling the waits with it gained nothing. With 2 nodes, callgrind counts about 25,000
  instructions an iteration outside polling, and no function of the runtime has a tenth of them.
- **Threads that share a CPU were thought to explain the slow runs of 4 nodes.** They do on a busy machine, but not on a quiet one.

## Restoring I3

I3 requires a check of the precondition before each release, and the `ExitLog` (139d2de2) inferred its result. a8d657f6 removes it, with the check that
only sanitizer builds made.

We had guessed that one node has no preconditions, so that only the histories would need deferring. That was wrong: filled ghost cells are copies too, three
for each tile of `poisson`. And a compiled fragment never touched the histories.

Validity is now one bit for each copy, in an array of the node, and is stored nowhere else. Every replay compares the precondition with those bits. Among compiled
fragments, the check and the exit are masks, each for 64 copies. So the cost still grows with the tiles, but 128 tiles of `poisson` need about 7 words. An exit's mask must cover every
copy that its writes may invalidate. A tile's list therefore keeps the copies that masks switch off, and any change of a list makes all masks obsolete. Other
fragments use the loops of 0.5.0, whose lists hold only valid copies, so that no stream with many subsets compiles masks again and again.

| Three alternating runs | Loops | Masks |
| --- | --- | --- |
| Cycles to release a fragment of `poisson 181`, 16 tiles | 2,050 (1,920-3,000) | 1,290 (1,160-1,330) |
| The same with 128 tiles | 9,980 (8,390-10,770) | 1,980 (1,210-2,040) |
| `advection 128` on one node, s | 1.34 (1.13-1.39) | 1.03 (0.98-1.05) |
| `poisson 64` on one node, s | 1.30 (1.13-1.48) | 1.22 (1.17-1.26) |

## Profiles

Percent of the samples of `perf` on 16 cores, before the changes below. For 4 nodes and one, the first three rows count only the issuing threads. Sampling slowed
the short cases by 20 to 80%.

| | 16 nodes | 4 nodes | One node |
| --- | --- | --- | --- |
| `poisson 64` | Kernels 3, polling the rings and the clock 62, yields 6 | Kernels 4, polling the lanes 20, the rings and the clock 23 | Kernels 10, waiting for results and folding them 19, other lanes 13, the clock 7 |
| `poisson 256` | Kernels 27, polling 46, yields 3 | Kernels 29, polling the lanes 20, the rings and the clock 12 | Kernels 31, results 17, other lanes 11, the clock 10 |
| `advection 128` | Kernel 15, copies 7, polling 42, yields 8 | Kernel 13, copies 11, polling the lanes and transfers 18, the rings and the clock 13 | Kernel 7, copies 8, polling the counters 24, the clock 10, release 4 |
| `poisson 1024` | Kernels 47, polling 24, yields 10 | Kernels 56, polling 27 | Kernels 66, polling 27 |
| `advection 4096` | Kernel 52, polling 13, yields 12 | Kernel 53, polling 18, yields 4 | Kernel 59, polling 20, interrupts between CPUs 9 |

The short cases wait for cache lines. Issuing is not their bottleneck: one worker issues and runs an iteration of `poisson 8` in 1.9 µs, even on a busy machine. In the long ones,
all cores wait for the slowest.

## Tuning

One build with a switch for each change (d7d57b59), on 16 cores of the quiet machine: seconds of three alternating runs, all with checked results. Runs of one variant differ by up
to 40%. *Local* rows have half the problem on 2 nodes of 4 workers of the busy machine, and give the median and range of 4 to 6 runs.

| Change | Case | Without | With | Kept |
| --- | --- | --- | --- | --- |
| A trial may lose one interval instead of 5 ms, and later four | `poisson 1024`, 4 nodes | 3.44, 2.53, 2.48; 66-87% compiled | 2.85, 2.76, 2.16; 84-90% | Yes, 57a832e8. The gain is within the noise, but its test shows the failure: 2% compiled against over 95% |
| | The same on one node | 1.84, 2.48, 1.60; 88-95% | 2.08, 2.51, 2.14; 88-96% | |
| | Local `poisson 724` | 1.68 (1.45-1.79) | 1.44 (1.32-1.54) | |
| That, and compiled schedules win ties of narrow launches | `poisson 1024`, 4 nodes | 2.85, 2.76, 2.16 | 2.87, 2.57, 2.26 | No |
| Always compiled | `poisson 1024`, 4 nodes | 3.44, 2.53, 2.48 | 2.50, 2.17, 2.54 | No |
| | The same on one node, where no task is then stolen after the fourth replay | 1.84, 2.48, 1.60 | 1.84, 2.20, 1.54 | |
| | `advection 4096`, one node | 1.75, 1.84, 1.68 | 1.84, 2.04, 1.81 | |
| | `poisson 256`, one node | 0.68, 0.69, 0.68 | 0.72, 0.74, 0.71 | |
| | `advection 128`, one node | 1.05, 0.98, 1.03 | 1.08, 1.06, 1.10 | |
| The issuing thread waits up to 20 µs for a launch's transfers before its own task | `poisson 256`, 4 nodes, always compiled | 1.16, 1.14, 1.17 | 0.89, 0.93, 0.91 | Yes, 60916343: for a lane with one task under 10 µs, and only with shared memory |
| | The same with the selector | 0.85, 0.87, 1.02 | 0.92, 0.93, 0.94 | |
| | `poisson 64`, 4 nodes | 2.58, 2.32, 2.50 | 2.30, 2.33, 2.16 | |
| | `advection 128`, 4 nodes, always compiled | 1.63, 1.71, 2.09 | 1.91, 1.74, 2.05 | |
| | Local `poisson 181`, with the switch | 1.52 (1.45-1.57) | 1.34 (1.14-1.55) | |
| | Local `poisson 724`, with the switch: why long tasks are exempt | 1.44 (1.32-1.54) | 1.91 (1.59-2.67) | |
| | Local `poisson 181`, as committed | 1.33 (1.07-1.44) | 1.25 (0.95-1.39) | |
| | Local `advection 256`, as committed | 1.46 (1.29-1.61) | 1.26 (1.18-1.41); better in all 6 pairs | |
| | Local `poisson 45`, as committed | 1.28 (1.13-1.61) | 1.39 (1.23-1.58) | |
| | Local `advection 90`, as committed | 0.84 (0.64-0.99) | 0.91 (0.67-1.14) | |
| The same with 5 µs | `poisson 256`, 4 nodes, always compiled | 1.16, 1.14, 1.17 | 0.91, 0.96, 0.93 | No |
| | `advection 128`, likewise | 1.63, 1.71, 2.09 | 1.75, 1.38, 1.86 | |
| No lane for the issuing thread: the last worker runs two | `poisson 64`, 4 nodes | 2.58, 2.32, 2.50 | 2.71, 2.44, 2.70 | No |
| | The same on one node | 1.17, 1.26, 1.22 | 0.98, 1.20, 1.09 | No: it doubles the time of longer tasks |
| Not folding again on retiring, as a bound: the value is left out | `poisson 64`, one node | 1.17, 1.26, 1.22 | 1.09, 1.25, 1.12 | No: within the noise, and a later reader may need the value |
| Lanes prefetch a future's value while they poll it | `poisson 64`, 4 nodes | 2.58, 2.32, 2.50 | 2.66, 2.34, 2.39 | No |
| `pause` between polls of the rings | `poisson 64`, 16 nodes | 2.26, 2.09, 2.60 | 1.86, 2.12, 2.16 | No |
| | Local, 8 nodes | 0.97 (0.85-1.11) | 0.99 (0.89-1.14) | |
| | `advection 128`, 16 nodes | 1.33, 1.30, 1.20 | 1.19, 1.25, 1.34 | |
| Huge pages for fields | `poisson 1024`, 16 nodes | 2.59, 2.23, 2.35 | 2.92, 2.47, 2.07 | No |
| | The same on 4 nodes, always compiled | 2.50, 2.17, 2.54 | 2.01, 2.11, 3.61 | |
| | The same on one node | 1.84, 2.20, 1.54 | 2.15, 2.15, 1.53 | |
| | `advection 4096`, 16 nodes | 1.34, 1.83, 2.49 | 1.84, 2.04, 1.61 | |
| | The same on 4 nodes | 1.68, 1.80, 1.69 | 1.63, 1.75, 1.84 | |
| | The same on one node | 1.75, 1.84, 1.68 | 1.80, 1.69, 1.60 | |
| One worker instead of 4 on each node; two | `poisson 64`, 4 nodes | 2.58, 2.32, 2.50 | 1.53, 1.56, 1.92; 1.74, 2.12, 2.21 | As advice in the manual |

Wrong guesses:

- **Contention was suspected of ending the trials of `poisson 1024`.** It affected at most 2% of the fragments.
- **First touches by stolen tasks were suspected of the spread on one node.** It is as wide when schedules are always compiled, or with huge pages, and MPI's own
  runs took 1.76 to 2.36 s. The machine shows one NUMA domain, so binding has nothing to keep local. The first launches are stolen in both variants, so this is no proof.
- **`advection 128` was thought to have tasks of 5 µs.** They take about one, and the rest is its halos of 2 KiB, on MPI too. Waiting for the transfers cannot help there.

We did not find why `poisson 256` without the wait is slower when it is always compiled than when the selector compiles 99% of it.

## Background threads

From 2 to 4 s after the start of `poisson 64` on 16 nodes, other threads ran for 165 ms of each second, in 2,200 time slices: the agents 80, etcd 65 and the programs' own 20. The issuing
threads waited 176 ms of each second for their cores, in sum. The nodes run in lock step, so each such wait stops all of them: up to 18% of the time, in one sample. MPI has no such
threads. That may be the whole gap of the long cases on several nodes. We did not try to slow the heartbeats, since failure detection depends on them.

## Other programs

A ring of 48 tiles with a halo and a sum in each step, written for this measurement in three languages (d0c9f96d). The speed-up over `--sequential` on 16 cores, from single runs whose
sequential form took 3 to 8 s. Every figure's result equals the sequential one.

| Task | C++: one node | 4 nodes | 64 workers | Fortran: one node | 4 nodes | 64 workers |
| --- | --- | --- | --- | --- | --- | --- |
| 1.2 µs | 9.5 | 6.1 | Under 0.24 | 9.2 | 5.9 | Under 0.27 |
| 11 µs | 16.1 | 13.5 | 1.3 | 15.2 | 12.1 | 1.1 |
| 100 µs | 15.5 | 14.7 | 7.6 | 14.8 | 14.8 | 7.1 |
| 9 ms | 15.6 | 14.9 | 13.4 | 15.5 | 15.1 | 13.3 |

"Under" marks a run that the script ended after 15 s. More workers than cores cost short tasks dearly, since workers then sleep and are woken in each step. On one core, 64 workers
finish 5,000 steps of the shortest task with the right result, in 0.39 s (0.38-0.44) against 0.39 s (0.36-0.44) for 0.5.0.

Python's tasks of 24 µs gain 4.4 on 16 nodes, 1.0 on 16 nodes of 4 workers, and under 0.44 on one node of 16, whose workers share the interpreter lock. The longer Python tasks have no figure
for 16 cores: we had underestimated them, and their sequential runs exceeded the same 15 s. On one core, 4 workers took 1.3, 1.4 and 1.1 times the sequential time for tasks of 10 µs, 25 µs
and 1.4 ms, in runs of 0.1 s with equal results.

## 128 cores and several NUMA domains

From 16 to 32 cores, an iteration of `poisson 64` grows from 9.8 to 14.1 µs on one node, and from 9.7 to 14.1 on MPI, although each core has half the arithmetic. On 4 nodes it grows from 20 to 25,
and with a node for each core from 15 to 24. The figures for 32 cores are single runs, and leave no core for the background threads.

On one node, every worker reads a line of every other for each reduction. If the 4.3 µs for 16 more workers are linear, 128 take 40 µs, against 23 for MPI if its growth is logarithmic. So results and
fragment counters need two levels, one for each L3 domain, from about 64 workers on. The release itself does not grow. With several NUMA domains, workers must be bound to a domain, and a tile's first task
must not be stolen across domains. Until then, one node for each domain under `numactl` is the untested substitute. No machine here shows more than one domain, so hwloc is not used.

## Final results

The code of 28bd9ce1 with default options, on 16 cores of the quiet machine: time over MPI's in three alternating rounds. Runs last 10 to 28 s, and every result was checked. Eight runs that ended before 10 s
were repeated with a larger count. MPI took 534 to 1,120 µs for an iteration of `poisson 1024`, and 2.6 to 3.8 ms for a step of `advection 4096`. The attempts are those of [Each change](#each-change)
and [Tuning](#tuning), and the profiles are in [Profiles](#profiles).

On 32 cores, single runs of 12 to 20 s gave 1.71, 1.78 and 1.00 for `poisson 64`, and 1.46 for `advection 128` on 32 nodes. The other cases did not fit the time on that machine.

| | Shape | Figure | Target | Profile | Attempts |
| --- | --- | --- | --- | --- | --- |
| C1, `poisson 64` | 16 nodes | 1.59 (1.40-1.62) | 1.1: missed | 62% polling: 8 stages of reductions and a halo; background threads | Radix 4, issuing in the waits, compiling, `pause` |
| | 4 nodes | 2.01 (1.99-2.20) | 1.1: missed | 43% polling: each value passes through two issuing threads | Compiling, waiting for transfers, no lane, prefetching, fewer workers |
| | One node | 0.97 (0.95-1.00) | 0.8: missed | 32% waiting for other lanes. Plain threads take 0.77 here | Masks, no lane, no second fold, binding |
| C2, `poisson 256` | 16 nodes | 1.36 (1.33-1.39) | 1.0: missed | 46% polling | None at this size; those of `poisson 64` |
| | 4 nodes | 1.45 (1.42-1.49) | 1.0: missed | 32% polling | Compiling, idle workers' service, waiting 5 and 20 µs for transfers |
| | One node | 1.02 (0.94-1.02) | 1.0: missed, within the range | 28% waiting for other lanes | Always compiling, ties for compiled schedules (0.66, 0.79, 0.68 s against 0.68, 0.69, 0.68) |
| C2, `poisson 1024` | 16 nodes | 1.18 (1.16-1.33) | 1.0: missed | 34% waiting for the slowest node; background threads | Huge pages only |
| | 4 nodes | 1.20 (1.06-1.29) | 1.0: missed | 27% waiting | The trial's allowance, ties, always compiling, huge pages |
| | One node | 0.88 (0.62-1.03) | 1.0: met, within MPI's spread | 66% kernels | The same |
| C3, `advection 128` | 16 nodes | 1.30 (1.25-1.32) | 1.1: missed | 42% polling, 8% yields | Compiling, `pause` |
| | 4 nodes | 1.96 (1.91-2.07) | 1.1: missed | A halo is copied between three pairs of cores | Compiling, idle workers' service, waiting 5 and 20 µs for transfers |
| | One node | 1.17 (1.07-1.47) | 1.1: missed, within the range | 24% polling the counters | Masks, always compiling |
| C3, `advection 4096` | 16 nodes | 1.03 (1.02-1.22) | 1.0: missed | 25% waiting for the slowest node | Huge pages only |
| | 4 nodes | 1.15 (1.08-1.44) | 1.0: missed | 22% waiting | Huge pages only |
| | One node | 1.05 (1.01-1.39) | 1.0: missed | 20% waiting, 9% interrupts between CPUs | Huge pages, always compiling |
| C4 | One node | 0.75: 824 cycles (752-974) with 128 tiles, and 1,094 (944-1,447) with 16. Runs of 11 to 14 s, with counters added | 1.5: met, with I3 | | Masks; 4.9 without them |

## Beside 0.5.0

Three figures above exceed those that the targets list for 0.5.0, which came from another machine. Alternating on one idle machine, with equal results, none is worse. Seconds:

| | 0.5.0 | 0.7.0 |
| --- | --- | --- |
| `poisson 64 2600`, 16 nodes | 10.58, 11.43, 10.63 | 11.31, 10.60, 10.77 |
| `poisson 1024 10`, 16 nodes | 4.23, 4.71, 5.25 | 3.70, 4.46, 4.72 |
| `advection 128 1100000`, 4 nodes | 10.95, 10.91, 11.68 | 10.74, 10.68, 10.96 |

**A blocking all-reduce of empty tasks on 16 nodes of 2 workers is worse.** Microseconds for a round on that machine, in alternating runs of about 2 s with equal checksums:

| | First series | Second series |
| --- | --- | --- |
| 0.5.0 | 6.2, 5.7, 5.8 | 13.8, 6.0, 6.9, 6.4, 5.0, 5.8 |
| 0.7.0 | 9.3, 8.3, 8.5 | 20.4, 9.1, 8.8, 10.2, 7.9, 7.8 |
| Any worker steals from a polling one | 8.4, 7.8, 5.7 | |
| Workers spin for 50 µs instead of 20 ms | 6.5, 7.0, 6.6 | |
| Both | 6.2, 6.1, 5.7 | |
| Only the issuing thread steals from a polling worker | | 9.5, 7.8, 7.1, 8.8, 7.9, 8.4 |

Our reading is that 0.5.0's second worker falls asleep, so the issuing thread runs both tasks, which is cheaper than handing one over. Only both changes together restore that, and they undo
the delayed stealing of [worker-schedules.md](worker-schedules.md). We did not time the ported programs with both. The last row changed neither `poisson` nor `advection` beyond the noise. None is kept.
