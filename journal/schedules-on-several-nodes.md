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
| Preconditions and exits (C4) | The `ExitLog` skips both in a cycle that has run twice | An automaton over the order of last uses. It needs an allocation for each state |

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
| `ExitLog` | Cycles to release a fragment of `poisson 181`, 16 tiles | 2,390 (2,290-2,430) | 1,390 (1,260-1,450) | Yes |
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

## Results

The manual has the ranges. Figures are from the second series where that has them. Of the others, those of `poisson 64` on 16 cores are the runs without
the removed change that affects them.

| | 16 nodes | 4 nodes | One node | Target | |
| --- | --- | --- | --- | --- | --- |
| C1 | 1.52 | 1.90 | 0.97 | 1.1, 1.1, 0.8 | Missed |
| C2, 256 | 1.20 | 1.41 | 1.04 | 1.0 | Missed |
| C2, 1024 | 0.87 | 1.76 | 1.52 | 1.0 | Met on 16 nodes, within a wide range |
| C3, 128 | 1.23 | 1.74 | 1.11 | 1.1 | Missed |
| C3, 4096 | 0.99 | 1.00 | 1.04 | 1.0 | Met on 16 and 4 nodes, within the noise |
| C4 | | | 0.9; 3.8 without the `ExitLog` | 1.5 | Met |
| C5, small: rate over 120 steps of `benchmarks/ocean` with `declarations=0` | 0.56 (0.52-0.73) | 0.65 (0.51-0.94) | 0.85 (0.83-1.26) | 1.6 | Missed |
| C5, large: 3 steps with `declarations=1 tile_y=16` | | | 1.53 (1.52-1.72) | 2.0 | Missed |

No run lasted the 10 s that the targets ask for. A replayed empty task took 68.9 ns (67.8-69.3), against 66.5 (65.7-72.8) for 0.5.0.
Callgrind counts about 2% more instructions for it.

## Wrong guesses

- **Issuing was thought to be the serial part on 16 nodes.** Filling the waits with it gained nothing. With 2 nodes, callgrind counts about 25,000
  instructions an iteration outside polling, and no function of the runtime has a tenth of them.
- **Threads that share a CPU were thought to explain the slow runs of 4 nodes.** They do on a busy machine, but not on a quiet one.

## What remains

- **Short tasks on several nodes.** A halo passes from a worker to the issuing thread, to the peer's, and to a worker. Counted from the code, an iteration of
  `poisson 64` has about 23 dependent transfers of cache lines, against 6 on one node. The issuing thread also has a full lane. On the busy machine it spent a
  quarter of its samples polling in `unblock_transfers`, and an eighth in the kernel of `advection 78`. The next step is a ring between
  each pair of workers that exchange data, or no lane for that thread on a large node.
- **The selector loses the gain of `poisson 1024` on 4 nodes:** 1.76 against 1.20. On 2 nodes of 3 workers it stays compiled, but the first compiled
  interval is a third slower than the later ones, probably because the other nodes change later. The 5 ms that a trial may lose do not grow with the interval,
  which is 25 ms here. The other suspect is `has_contention()`, which forcing bypassed.
- **`poisson 1024` on one node** varies from 1.0 to 1.7 even if it is always compiled. Tasks that are stolen before that may be the first to touch their pages. That was not tested.
- **A blocking all-reduce on 16 nodes of 2 workers** took 5.9 to 8.7 µs, against 5.4 to 7.0 for 0.5.0, while the service still began at 1.5 µs. It was not measured again.
- **The small `ocean`** is below the manual's 0.92 on 16 nodes, which came from 2,800 steps with all declarations. It needs a long run beside the release, and a
  profile. Its 9 MB for each core leave little memory traffic for a better order to save.
- **The issuing thread folds each reduction again** when it retires a fragment in a run of one node. That is not part of the release.
