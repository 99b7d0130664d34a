# The balancer

## Problem

With static blocks, the busiest of 64 machines had 1.7 to 2.7 times the median load of `coastal`. The balancer gets no
weights from the program. [The manual](../docs/placement.md) describes the design that was chosen.

## Diffusion, a partitioner, or both

Efficiency in a synthetic model, which feeds the real balancer with noisy load reports:

| Load | Both | Diffusion | Partitioner |
| --- | --- | --- | --- |
| One slow node | 0.98 | 0.98 | 0.40 |
| Dry tiles | 0.98 | 0.98 | 0.92 |
| A moving storm | 0.91, with 284 tiles moved | 0.91 | 0.875, with 1,059 |
| Random tile numbers | 0.88 | 0.75 | 0.91 |
| Two phases with opposite imbalances | 1.0 | 0.55; 1.0 after a fix | 0.55 |
| 64 noisy nodes | 0.81 | 0.81 | 0.63 |
| 800 noisy nodes | 0.64 | 0.65 | 0.50 |

Diffusion cannot undo a random numbering, and a new partition moves too many tiles, so both are kept. The partitioner is
Scotch: METIS calls `srand` and `rand`, which would change the program's own random numbers on one node.

## Wrong guesses

| Guess | Finding | Change |
| --- | --- | --- |
| Nodes may issue 1 s ahead of execution | A migration applies after all issued work, so it came too late. Storm efficiency on 8 nodes: 0.75; 0.77 at 200 ms; 0.81 at 80 ms | Issuing is limited by time |
| More frequent migrations follow a storm better | 0.806 against 0.809 | Not kept |
| Any predicted gain is real | With one tile on each of 64 machines, nodes mostly wait for messages. Ten migrations cut 51 steps/s to 38.7 | The gain counts only by the share that is not hidden in waits |
| Planning time is negligible | 25 ms on node 0 stalled every node | About 3 ms now |
| The first window is typical | Its overhead is set-up | It is not carried over |
| A moved tile needs no care in checkpoints | Moved tiles were saved again | Fixed |

## Results

24 local nodes and 384 tiles on an idle machine, medians of 3 runs, unless noted.

| | Result | Target |
| --- | --- | --- |
| P1, 1, 4 and 8 subcycles, 200 steps | 0.74, 0.71, 0.64. An earlier build had 0.80 over 500 steps | 0.90: missed |
| P1, 8 subcycles over MPI on blocks | 13.24 / 7.52 = 1.76 | 2: missed |
| P2, 64 machines, two single runs | 7.4 / 8.2 and 6.5 / 8.1 of cyclic; weighted 7.4; blocks 5.5 | 1.3: missed |
| P3, the storm | 0.712 / 0.937 = 0.76. `hot-tiles` runs 51.5 steps/s, and 36.2 in 0.2.0 | 0.95: missed |
| P4, from two series | 11.95 / 12.26 = 0.97 | 0.95 |
| P5, 8 nodes, short runs on a loaded machine | 0.85 after 2 s, 0.90 later; static 0.335 | 0.9 within 2 s: missed |
| P6, the step of a migration | 2.7 to 3.2 times the median; 15.7 at worst | 3: missed |
| P6, an even load | 12.26 steps/s against 12.32 in 0.2.0, with no migration | 1% |

The storm's loss is delay: a plan uses the previous window, and applies after the issued work, by which time the storm has
moved. On 64 machines, 9 migrations also took 3.9 s of a 20 s run. Cyclic placement needs neither. Extrapolating each tile's
load, and a plan that interleaves tiles, were not tried.

## A power mean instead of the maximum

Logs of every 100 ms on 64 and 200 machines showed two kinds of slowness. One persists for minutes: over the median machine, the
90th percentile takes 1.37 times as long and the 99th 2.2 times. The other is bursts of 0.1 to 3 s at 2 to 3 times, mostly on the same
machines. Both slow messages as much as tasks, and messages are half of a node's busy time. The old objective, the highest filtered
load, chased the bursts with chains of hundreds of moves.

A max-plus model of a hexagonal grid fed the real balancer with 100 s of those logs. It gave 82 and 57 steps/s for static placement on
64 and 800 nodes, and 102 and 74 for the old balancer. Each row is the mean of 8 and of 3 seeds:

| Design | 64 nodes | 800 nodes | Tiles moved on 800 |
| --- | --- | --- | --- |
| The old balancer | 102 | 74 | 2,460 |
| With windows a fifth as long | 103 | 77 | 3,270 |
| With slow messages on slow nodes, and a peak of the slowness | 106 | 76 | 7,630 |
| Single moves that lower the sum of the loads' 8th powers | 100 | 68 | 710 |
| And a penalty for communication | 106 | 80 | 1,120 |
| And the slowness raised to 1.4 | 109 | 81 | 2,230 |
| Chosen: these weights follow the share of waiting | 107 | 83 | 2,300 |
| Bound: no persistent differences, static | 109 | 82 | 0 |
| Bound: nearly free migrations, at every opportunity | 114 | 86 | 22,700 |

The guess that moves had to become free and frequent was wrong: that is worth 4% more, since a burst ends before any reaction. So
constant fields are not copied beforehand; they are about a third of a tile. Peers mattered more than expected: without the penalty
they rose from 5.7 to 6.5 for each node, which lost most of the gain. With the exponent 8, the synthetic storm fell to 0.889, so nodes
that do not wait use 24. The search for chains and the loop that discounted undelivered gains are deleted.

`coastal` without checkpoints, single runs, in steps/s:

| | Static | Old balancer | New | Variations of the new one |
| --- | --- | --- | --- | --- |
| 64 machines | | 140 | 131 | |
| 64 other machines | 130 | 129 | 141 | A third of the trigger's cost: 140; and smaller reliefs: 133 |
| 800 machines | 64.5 | | 90.8 | Four times the cost: 85.4; more risk aversion: 87.6 |

The share of waiting varied from 0.03 to 0.7 between windows on 64 machines, and became an average before the runs on 800. There, nodes
with only dry tiles seemed up to 21 times slower than they were, so such tiles no longer count towards a speed.

On machines of 8 cores, with 8 nodes and 128 tiles, medians of 3 alternating runs, 0.3.0 against the new balancer: the storm's efficiency is
0.77 and 0.76 with 1 subcycle, and 0.72 and 0.73 with 8; `hot-tiles` runs 49.8 and 51.5 steps/s; an even load 11.8 and 11.8, with no move.
`dunmere` with empty tasks still migrates (9 times in 30 s, one run).

A rule that switched to cyclic placement, once that would have been faster at the recent changes of the load, worked in the synthetic model.
On the real storm it gave 0.74 against 0.74 over 12 pairs of runs, and was not kept.

The first version let interior tiles move. A node that had measured no messages then gave away scattered tiles, and a ring of empty tasks ran 2.7
times slower. With that fixed, on 24 nodes, the storm's efficiency is 0.72 against 0.3.0's 0.75 with 1 subcycle, and 0.66 against 0.63 with 8.

Extrapolating a moving load and taking an emptied node out of the trees were not built.

## Where the storm's time went

A log of every window on 8 nodes showed that the earlier account, delay alone, was incomplete.

| Cause | Evidence |
| --- | --- |
| A wrong cost of moving | The first migration measured 332 ms, because idle nodes counted their wait for the busy ones. Its transfers took 1 ms. The trigger then refused gains of 10 to 17% for 2 s. This was the loss against 0.3.0 |
| Delay | A cycle was a window of 0.15 s, 0.2 to 0.4 s of issued work, and a new window after the migration |
| The start | 0.8 s at half the efficiency, or 4% of a run of 7 s |
| False speeds | Equal nodes had a slowness of 0.8 to 1.2, because a tile's time for each position depends on where the window cuts a step |
| What no placement removes | An even load reaches 0.93 on 24 nodes, and so does the storm on 24 workers of one node, which is the oracle's bound. With 8 subcycles, a hot tile's chain is about 15 ms of a step of 48, so it does not bound the step. Checkpoints cost 4% of a run of 7 s |

## Changes, each with its own gain

Machines of 8 cores with 8 nodes, unless noted; 2 or 3 runs each. The storm has 120 steps here, so it moves twice as fast as in the
benchmark. The machines' speeds varied with their hosts, so only figures in one cell are comparable.

| Change | Gain |
| --- | --- |
| A migration is timed between two fences | Storm with 1 subcycle: 0.73 to 0.79; 0.3.0 had 0.76. With 8: 0.71 and 0.71 |
| Differences below 1 us for each task do not count | Empty tasks: 1 to 5 migrations in each short run, to none |
| A window ends where issuing is and continues across a migration; speeds come from task durations | 1 subcycle: 0.79 to 0.80. 8: 0.71 to 0.745 (one run) |
| Windows from 50 ms in shared memory | With 75 ms, 1 subcycle: 0.80 to 0.82 |
| No allowance for noise soon after a change, and a first plan one window earlier | 24 nodes with sleeping tasks, single runs: 5% with 1 subcycle, and 2% with 8 |
| Smaller moves after a change | 0.81 to 0.83 |
| A large change of speed is followed at once; noisy tiles count less towards speeds | None alone: P5b 164 steps/s against 161. The slow node was relieved, seemed fast and was refilled, every 1.2 s |
| A relieved node's slowness falls with a time constant of 3 s | 164 to 186 steps/s. 1.5 s gave 175, and 6 s 183 |
| Issuing is 1/32 s ahead instead of 1/8; rounds of the skew limiter take 20 ms in shared memory | P5b 152 to 186 steps/s, and 43.5 to 57 on 24 nodes |
| No partition while nodes mostly wait and have few peers | In the model of 800 nodes, the longest plan falls from 94 to 31 ms, at the same rate |

Three of these made an even load move, and each needed a correction:

- One slow first window counted twice in the filter. The first two windows now set the speeds together.
- The peak slowness was held before any tile had left, so 0.15 s of slowness confirmed itself. After a quiet period, a gain must now last 0.4 s.
- The first task of a wavefront takes the time of all. Sampled by the mean duration, the ocean's equal nodes seemed up to 5 times slower, lost
  their tiles, and ran 1.5 times as long. Every task is now timed for a while after a long one.

## Designs that lost

| Design | Result |
| --- | --- |
| A queue of compared but unreleased fragments | Not built. The ring already gives the issued tasks, and a shorter lead bounds the rest: 400 operations instead of 1,024 gave P5b 2% on 8 nodes, and 9% in one run on 24. 512 gave the storm nothing on 8 nodes. The limit stays at 1,024, since its effect on separate machines is unmeasured. Both limiters therefore remain |
| Cyclic placement at the start, then diffusion | 8 nodes: 1% slower. 24 nodes, single runs: equal with 1 subcycle, and 0.77 against 0.74 with 8. Not kept, since it multiplies the peers |
| Tiles with subcycles on different nodes (729f026) | 0.77 against 0.78 on 8 nodes; 0.42 against 0.43 on 24 with sleeping tasks |
| A nearly idle node takes a slow node's whole region | Model: 109 against 108 steps/s on 64 nodes, and 76 against 82 on 800 |
| At most 3 or 6 new tiles for a node in one migration | Model of 800 nodes: 82 against 82 |
| Other values of ten constants | Model: none gained more than 2% |
| Recordings that survive a move; unwritten fields that stay at the former home | Not built. A local migration takes 1 ms. In the model, transfers that are 3.6 times cheaper gain 3 to 5% |

The main job's plateau comes no sooner. Over 3,000 steps, the model gives 107.9 against 107.2 steps/s on 64 nodes and 79.8 against 79.6 on 800; over the
first 600 on 800, 70.8 against 72.8. The balancer needs those seconds to see which machines have bursts.

## Results

24 local nodes on 32 idle cores, 5c26dc6 alternating with 0.3.0, 3 runs each. The storm has 200 steps.

| | Result | 0.3.0 | Target |
| --- | --- | --- | --- |
| P1, 1, 4 and 8 subcycles | 0.86 (0.85-0.88), 0.86 (0.84-0.86), 0.77 | 0.76, 0.72, 0.66 | 0.9: missed |
| P2, over MPI with cyclic placement, 1 and 8 subcycles | 1.01 (1.00-1.04), 1.07 | | 1.0; not measured on machines |
| P3, the storm | 0.92 | | 0.95: missed |
| P5b, `--refine 4` | 71 (64-81) steps/s; 0.71 (0.69-0.79) of the undisturbed rate | 41 steps/s; 0.75 of a lower undisturbed rate | 0.75: missed |
| P6, the storm's slowest step over its mean | 1.4 to 1.6 | 2.1 to 3.0 | 2 |
| P6, an even load over static placement | 1.00, with no migration | | 0.99 |

`measure.py placement --cores 8 --baseline-build`, against e575dee, medians of 3 runs. Machine A was slower and noisier than B.

| | Result | e575dee |
| --- | --- | --- |
| P1 on B | 0.92, 0.92, 0.90 | 0.87, 0.85, 0.82 |
| P3 on B: `hot-tiles`, `wetting`, the storm | 0.955, 0.97, 0.956 | 0.97, 0.925, 0.88 |
| P4 on A | 0.976 | 0.995 (0.969-0.995) |
| P5 from step 8, on A and B | 0.88, 0.955 | 0.68, 0.66 |
| P5 at the end | 0.895, 0.98 | 0.945, 0.96 |
| P5b on A and B | 0.75, 0.57 | 0.60, 0.50 |
| Migrations of an even load on A, and of empty tasks | 0 (0-2), 0 | 0, 1 (1-5) |

P5 and P5b on B include the last two corrections above, and the other rows do not. On B a step of `coastal` takes 1.5 ms, which is probably less than a time slice
of the competing loops; that cause was not isolated. With empty tasks on B, 99.9999% are replayed, and the memory at step 20,000 is 1.04 times that at step 2,000.

A second series had both corrections. On B, P1 was 0.93, 0.925 and 0.895, P4 0.996, and no even load moved. On A, P5 was 0.89 from step 8 and 0.91 at the
end (e575dee: 0.81 and 0.92), and P5b 0.75 (0.72). The shorter lead of issuing costs a stencil of 10 us tasks 1%, and the ocean nothing.

In later series on A, empty tasks still migrated once in 3 of 27 runs, by 117 to 142 tiles. That is about one node's share, so a stalled core is the
likely cause; it was not isolated.
