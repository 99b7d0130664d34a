# Worker schedules

## Problem

`poisson 64` on one node of 16 workers took 4.0 times MPI's time (51 against 12.9 µs an iteration), and plain threads took 0.6. The
issuing thread released each task, collected each result from a mailbox, and pushed each consumer of a reduction into a locked heap.
Its work grew with the tile count. Most tasks were also stolen, because an idle worker waited only 1 µs.

Figures are from a quiet virtual machine of 32 EPYC cores, three alternating runs of 0.3 to 2 s each. That is shorter than the 10 s
that the targets ask for. The roofline is the same kernels on bound threads with a static schedule and no runtime: 7.7 µs an
iteration, of which about 2 are arithmetic. The rest is three exchanges of cache lines between cores.

## Design

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Dependences between fragments | Exact waits for the previous recording, cached for up to 4 predecessors. All earlier fragments must have finished, which a reduction usually proves for free | The links of a trace: they exist only after two traces of 768 fragments. The histories: they cost time for each tile |
| How a wait is expressed | A worker's counter is the index of its last operation, so a wait is a distance in the existing graph | A counter of steps needs a base for each worker in each entry |
| Changing between schedulers | Drain. A compiled fragment then needs no entry in the ring or the histories | Proxies in the ring, which the issuing thread would have to finish while the program computes |
| Who folds | Each worker that needs the value, from one stamped cache line of each worker | The last worker: an atomic counter, the slots and a flag are three exchanges in series. Not measured |
| Balance | Measure both schedulers, and keep the faster | A model of imbalance, which would miss caches, contention and the interpreter lock. Stealing inside a lane |
| Sleeping | Poll, with sleeps of up to 1 ms, while a fragment is in flight | Wake-ups, which need a fence after each task |

## Each change

Seconds for 26,000 iterations of `poisson 64` on 16 workers, as the median of 3 to 6 runs. MPI took 0.33.

| Change | Time | Kept |
| --- | --- | --- |
| Before | 1.33 (1.28-1.50) | |
| Lanes, folding by workers, delayed stealing and longer spinning. They were not measured separately | 0.46 (0.45-0.53) | Yes |
| All of the following, and workers get a copy of a reduction's description instead of reading the future | 0.37 (0.34-0.43) | Yes |
| That without 128 polls before idle time is counted | 0.38 (0.35-0.45); `advection 128` 0.53 against 0.50 | The polls stay |
| That without moving workers off a shared CPU | 0.43 (0.35-0.49) | The moves stay |
| That without `prefetchw` for entries and result lines | 0.38 (0.36-0.43), which is noise | It stays, since the best series had it |
| That without prefetching the next fragment's entry and records | 0.33 (0.32-0.42) | The prefetch is removed |
| That without `pause` between polls | 0.38 (0.35-0.42) | `pause` stays |
| That with each worker bound to a CPU | 0.36 (0.35-0.43) | No |
| That with the last worker always running lane 0, so that issuing overlaps | 0.36 (0.32-0.42) | No |
| That with compiled schedules always on | 0.39 (0.34-0.46), so the selector costs nothing measurable | No |

On 4 nodes of 4 workers, which compile nothing, spinning for 20 ms instead of 200 µs took `poisson 1024` from 1.32 to 1.02 s. The
steal delay of 10 µs instead of 1 was within the noise there.

## Results

Before is 6e8d1802. Three alternating runs of 0.4 to 4 s, on one node of 16 workers unless stated. Ratios are times over MPI's.

| | Before | After | Target |
| --- | --- | --- | --- |
| C1, `poisson 64` | 3.8 | 1.11 (0.98-1.25) | 0.8 |
| The same on 32 workers | 5.7 | 1.17 (1.06-1.26) | |
| The same on 4 nodes of 4 workers | 2.6 | 2.5 | 1.1 |
| C2, `poisson 256` and `1024` | 2.8, 3.8 | 0.99 (0.95-1.01), 1.85 (1.72-1.99) | 1.0 |
| C3, `advection 128` and `4096` | 1.39, 1.25 | 1.01 (1.00-1.24), 1.00 (0.99-1.02) | 1.1, 1.0 |
| `coastal --refine 4 --tiles 328`, steps/s | 84.8 (75.2-87.3) | 85.1 (84.1-85.8) | |
| `dunmere --tiles 800`, steps/s | 4.11 | 4.11 | |
| A replayed empty task on one worker, ns | 60.0 (59.7-62.6) | 60.0 (59.2-60.8) | |
| `poisson 64` with 32 workers on 16 cores, s | 4.22 | 3.99 | |
| `poisson 45` on 8 cores beside two busy processes, s | 0.57 (0.43-0.58) | 0.56 (0.41-0.63) | |

With 128 tiles, `poisson 181` went from 1.12 to 0.24 s at the first commit. A Python index launch on 8 workers took 8 and 13 µs a
task, against 16 and 18 with 0.5.0, in two runs on the busy machine. C4 and C5 were not measured; the run of `ocean` gave no figure.

## Wrong guesses

- **Slow runs on the busy machine were blamed on the hypervisor.** Bound threads stayed fast in the same minute. In the samples, two
  workers took turns, which suggests that they shared a CPU. The `CpuSpreader` moves one of them and restores its mask. Permanent
  binding gained nothing more, and the threads that a task starts would inherit it, so hwloc is not used.
- **The first selector counted slow intervals**, and compared with a single dynamic one. With two busy processes on 8 cores, runs took
  2 to 3 times as long as before. Now the time gained and lost is summed, the reference is the best of three intervals, and
  nothing is compiled while a worker's `SpinPolicy` reports contention.
- **A polling worker was never robbed**, even if it had been preempted.

## What remains

[schedules-on-several-nodes.md](schedules-on-several-nodes.md) continues this, and has the current figures.

- **Single launches** are not compiled. A fragment of them keeps only one or two lanes busy, so it needs waits on more than one predecessor.
- **128 cores and several NUMA domains.** Every worker reads every worker's result line, and without a reduction also every counter of finished
  fragments. That is 16,000 transfers at 128 workers, so both need two levels, one for each L3 domain. First touch already happens on a tile's
  worker unless that task is stolen, but memory stays local only if workers are bound to their domain, which needs hwloc. The machines here have one domain.
  The measured growth from 16 to 32 cores is in [the other entry](schedules-on-several-nodes.md#128-cores-and-several-numa-domains).
