# Figures to keep: 0.7.0 beside 0.5.0

The builds ran alternately on a virtual EPYC machine of 32 CPUs, three rounds unless fewer values are given, with the release first in rounds 1 and 3. Workloads of `reprise-bench` gave equal
checksums in both builds, and `launch-cost` and the Python benchmark check their own results. `stream_shapes` has empty tasks and no checksum.

**The host was noisy in series A.** Its first two rounds lost 183 and 42 CPU seconds to other tenants, and the third 1. A CPU also has two speeds that are 1.8 times apart.
The one-core runs of a build ran side by side.

| Series | Code | Runs |
| --- | --- | --- |
| A | 042fddf0, which landed as 4120c787 | 8 to 30 s; 5 s for `hot-tiles` and TCP |
| B | 66b2d2bc, with no switch set | 3 to 6 s |
| L | 4120c787 or e7a85fb7 | Counts, on 1 or 2 nodes of a busy machine; one run |

| Figure | Floor | Series | 0.5.0 | Now | Verdict |
| --- | --- | --- | --- | --- | --- |
| `dunmere` replayed, explicit and implicit, % | 99.99 | L | 99.998, 99.998 | 99.998, 99.998 | Kept |
| Analyzed for a changed call among 30,400 and 304,000 | 100 | L | 48, 121 | 48, 121 | Equal; both miss the second |
| Replayed with wet/dry changes, % | 99 | L | 99.93 | 99.93 | Kept |
| Period of 2 million launches; two runs | 99% in 640 MiB | L | 100% in 640, 638 | 100% in 645, 645 | **1% more memory** |
| Loops of varying length, % | 97 | L | 99.98 | 99.98 | Kept |
| Those two while tiles move | | | | | Not measured |
| Slowest step over the first, `halo 1`; three runs | 3 | L | 1.0, 1.2, 1.0 | 1.0, 1.1, 1.0 | Kept |
| The same for `wide_read` | 3 | L | 1.6, 1.1, 1.2 | 2.7, 3.8, 2.1 | Undecided: the first step took 4 to 13 ms; the slowest 12-21 and 15-18 |
| Memory and time after 200,000 steps of 64 tiles | 1.05 | L | 1.11; 0.68 | 1.06; 0.78 | Not worse; both miss the memory |
| Tracing a stream with no repeats | 1.10 | A | 1.44, 1.03, 1.05 | 1.07, 1.07, 1.00 | Kept |
| Replayed empty task, ns | 55 | A | 87, 60, 59 | 76, 85, 64 | In the release's range |
| The same in index launches | | A | 45, 48, 36 | 49, 38, 37 | In its range |
| Another node's launch in `stencil`, ns | 10 | A | 17.3, 9.3, 9.1 | 16.3, 16.1, 9.8 | In its range |
| Analyzed empty task, ns | 700 | A | 1,007, 620, 543 | 935, 652, 629 | In its range |
| A subset that is used once, µs | 1.5 | A | 2.14, 1.64, 1.26 | 2.38, 1.54, 1.48 | In its range |
| `dunmere` at 800 tiles, efficiency | 0.90 | A | 0.898, 0.881, 0.929 | 0.890, 0.879, 0.927 | In its range; both medians miss |
| 1,000 nodes: start-up, s | 15 | A | 8.9, 7.0 | 9.8, 7.5 | Floor kept; 9% slower in both pairs |
| Their largest, MB | 64 | A | 30, 29 | 32, 30 | Floor kept |
| Simulated schedules, real faults, false failures | 0 | | | | Not measured here |
| A round of halos on 16 nodes, µs | | A | 2.96, 2.34, 1.86 | 3.02, 2.47, 1.87 | In its range |
| Halos of 1 MiB, µs | | A | 1,782, 1,930 | 1,719, 2,196 | Undecided |
| Halos over TCP, µs | | A | 26.3 | 25.1 | One pair |
| A blocking all-reduce on 16 nodes, µs | | A | 7.95, 6.03, 4.61 | 6.89, 6.36, 4.33 | In its range |
| The same on 16 nodes of 2 workers | | A | 23.3, 10.3, 7.3 | 21.0, 13.9, 8.8 | |
| | | B | 8.2, 9.4, 7.7 | 12.1, 12.5, 11.0 | **Worse by 40%** |
| The storm on 24 nodes, efficiency | | A | 0.786, 0.776, 0.835 | 0.790, 0.782, 0.826 | In its range |
| `hot-tiles` on 24 nodes, steps/s | | A | 49.2, 49.2 | 48.0, 48.8 | 1 to 2% slower |
| All-reduce over TCP, halos with a task, `wetting`, even and shuffled loads, a slow node | | | | | Not measured |

| `launch-cost` and Python in series A, ns and µs | 0.5.0 | Now |
| --- | --- | --- |
| Of another node, with static placement: C++ | 14.6, 12.0, 8.9 | 16.1, 15.8, 9.4 |
| C | 35.0, 28.6, 19.5 | 37.4, 37.1, 21.2 |
| Fortran | 41.4, 30.4, 22.6 | 48.6, 39.7, 27.4 |
| Local: C++ | 77, 78, 51 | 79, 76, 54 |
| C | 166, 164, 94 | 159, 162, 124 |
| Fortran | 198, 203, 112 | 196, 201, 145 |
| Python: a direct call | 9.7, 9.5, 5.4 | 9.0, 7.1, 6.9 |
| A single launch | 35.2, 25.7, 10.7 | 24.0, 19.3, 13.4 |
| An index launch | 8.6, 7.4, 6.4 | 12.1, 14.3, 13.2 |

## The final code

28bd9ce1 in the same way, in runs of 7 to 13 s. The host took 52, 5 and 6 CPU seconds from the rounds. The other figures above were not repeated.

| Figure | Floor | 0.5.0 | Now | Verdict |
| --- | --- | --- | --- | --- |
| Replayed empty task, ns | 55 | 64.6, 64.8, 70.4 | 63.2, 70.4, 70.5 | At the top of the release's range; both miss |
| Another node's launch in `stencil`, ns | 10 | 9.5, 9.4, 10.3 | 9.9, 11.1, 16.5 | **Above its range,** with equal instruction counts |
| Analyzed empty task, ns | 700 | 616, 636, 644 | 591, 633, 654 | Kept |
| A subset that is used once, µs | 1.5 | 1.60, 1.53, 1.93 | 1.54, 1.78, 1.59 | In its range; both miss |
| `launch-cost` of another node: C++, ns | | 9.5, 9.5, 10.0 | 9.4, 11.0, 10.1 | 6% slower |
| C | | 21.0, 20.0, 21.0 | 20.8, 22.8, 21.3 | 1% slower |
| Fortran | | 25.0, 23.4, 24.6 | 27.8, 30.6, 28.3 | **Worse by 15%** |
| Local: C++ | | 51, 54, 54 | 55, 55, 57 | 2% slower |
| C | | 113, 114, 130 | 101, 127, 128 | In its range |
| Fortran | | 121, 140, 151 | 147, 144, 144 | In its range |
| Python, µs: a direct call | | 6.6, 5.7, 6.7 | 6.1, 10.5, 8.9 | No runtime is involved, so this is the noise |
| A single launch | | 13.4, 11.6, 15.3 | 11.5, 13.3, 12.5 | In its range |
| An index launch | | 7.3, 7.1, 8.6 | 7.8, 14.0, 7.2 | In its range |
| All-reduce on 16 nodes of 2 workers, µs | | 19.2, 8.9, 7.6 | 12.2, 10.7, 10.8 | **Worse by 20 to 40%** in the quiet rounds |
| The same with stealing from a polling worker | | | 9.4, 9.6, 9.6 | Not kept |
| The same with workers that spin for 50 µs instead of 20 ms | | | 9.0, 9.2, 10.5 | Not kept |
| The small `ocean` on 16 nodes, ms | | 4.07, 4.55, 4.98 | 3.59, 5.43, 5.30 | Slower in five of six pairs with series B |
| The same on one node | | 4.78, 5.24, 4.67 | 5.81, 6.11, 5.16 | **Worse by 11 to 22%** |

## What is worse

- **Fortran's launch of another node,** by 15 to 20%: see [its attempts](fortran-launch-arguments.md).
- **The all-reduce with 2 workers.** In series B, it stayed slow without compiled schedules (10.6, 11.7, 10.7), without the moves between CPUs (11.6, 12.4, 11.8), and without
  the idle workers' service (9.9, 11.0, 10.9). On 2 nodes of 2 workers, the new build was faster in four of five pairs.
  Earlier stealing and shorter spinning each remove a part of the loss; see also [the comparison there](schedules-on-several-nodes.md).
- **The small [ocean step](ocean-without-splitting.md) on one node,** in all six pairs. The cause was not found.
- **The long period's memory.** An `AccessPlan` has grown from 144 to 160 bytes, which is 3 MB here, and a `Recording` by about 70.

Python's index launch looked twice as slow in series A. On another machine, both builds had runs at 5 to 7 µs and runs at 13 to 15, and their profiles were alike.

## Instructions

Callgrind's totals in millions, for `stencil` on one worker, start-up included. e7a85fb7 inlines `add_flat_view` and `place_task`, and flattens `link_entry_uses`.

| | 0.5.0 | Before e7a85fb7 | After |
| --- | --- | --- | --- |
| 300 steps, replayed | 6,892 | 6,788 | 6,751 |
| 12 steps, analyzed | 2,242 | 2,316 | 2,265 |

The launch loop of another node's tasks has the same count in both builds.
