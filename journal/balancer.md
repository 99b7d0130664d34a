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
