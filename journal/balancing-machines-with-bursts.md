# Balancing machines with bursts

## Problem

With correct task samples, the balancer had seemed to lose 17% on 64 machines ([figures-of-0.6.0.md](figures-of-0.6.0.md)). The median machine was idle for half
of the time, and migrations were thought to stall the run for 0.2 to 0.3 s.

**No policy here beat the former balancer on machines.** Commit 54ac163e has the last one, with the correct samples, its tests, the model's additions and the recorded speeds. It is
reverted, so `coastal`'s windows still lose samples. Only the bound on the lead of issuing stays.

## Questions for two sets of 64 machines

Why do the correct samples lose? What does a migration cost? Does it pay to empty the slow machines and to anneal the map?

Node 0 logged every window and move, and each node its position. The small job for 2,500 steps, in steps/s; all finished runs had one checksum.

| | First set | Second set |
| --- | --- | --- |
| Static | 44.5 | Over the limit of 50 s |
| Without the samples | 99.6, 78.0 | 82.5, 98.0 |
| With them | 88.0 | 93.8 |
| The first new policy | 63.9, 66.3 | 55.2, 67.4 |
| The same with more risk aversion | Twice over the limit | 62.5; over the limit |

- **The loss of 17% did not recur,** in one run on each set.
- **Slow machines are those with steal time.** About a third lost over 30% of their runnable time. At 50%, tasks took 2.2 to 3 times as long. Episodes last from seconds to
  minutes. In a timeline of another set, such machines also had three times the latency, even with one tile.
- **A migration stalls nothing on 64 machines.** The ten steps around one took 121 and 124 ms, and the next ten 109 and 94. The ten steps 30 steps earlier had taken 167 and 138,
  so the stall precedes the migration, and causes it. The guess that chasing bursts loses was wrong. The large migrations of 500 machines do stall, by up to 2.5 s.

The first new policy remembered slowness for 30 s, and for 120 s on an empty node. It counted steal time on top, and took all time that the loads did not explain for latency. Every
machine that was slow once stayed empty, and the steal share of a sleeping machine is higher than that of a busy one. In the end about 20 machines had all tiles.

## The model

In that commit, `reprise-step-model` has `coastal`'s own tile graph, a latency that grows with the slowness of both ends, steal time in ticks, and the speeds of those static runs. With no further
fitting it gave 42 steps/s for static placement, 91 for the former balancer, and 80 for the failed policy. So it ranks them correctly, but understates the failure.

Bounds first, from static maps that were annealed with hindsight, on 800 quiet machines: 71 for blocks, 119 after greedy moves, 130 after 300 sweeps, 134 after 2,000, and 136 if whole
regions may also change machines. With only 3 or 10 s of history: 104. A planar map has about 6 peers for each busy node whatever the search, so only the slow nodes can have fewer.

Steps/s as means of 8, 2 and 4 seeds. Differences below 2% are noise.

| | 64 with steal time | 200 with the speeds of a noisy 500 | 64 quiet |
| --- | --- | --- | --- |
| The former balancer, with samples | 81.6 | 79.6 | 115.6 |
| Processor and steal time predicted apart; all unexplained time as latency | 90.0 | 80.3 | 118.3 |
| And annealing at growing intervals | 91.2 | 81.3 | 125.3 |
| Annealing every 0.5 s | 93.7 | 79.6 | 125.3 |
| And a fifth of the elapsed time as latency; 35% | 97.7; 96.6 | 84.7; 84.6 | 126.4; 126.8 |
| The final code against the former, with twice the seeds | 90.5 against 81.4 | 85.1 against 83.3 | 123.6 against 111.1 |

Without any latency, an earlier form of the second row lost 16% in the first column. A quarter was chosen. No other constant gained more than the noise. Migrations that are prompt and free would add 10% in the first
column, and nothing in the second. Annealing could not refill an empty node, since one tile costs its neighbours more in peers than it takes from them, so such a node gets up to seven at once.

On 800 machines, with one seed, the final code gives 91.7 against 77.4 with the quiet speeds, and **71.1 against 72.7 with the noisy ones.** There some machine always has a stall that nothing
predicted, and eleven variations all gave 69 to 72 too.

## Questions for 64 and 140 machines

Does the final policy beat the former one, and what does annealing add? Does a shorter lead smooth the steps (H7)? Does one flush for a store speed up its delivery, and what else takes rank 0's time?

One build with switches, alternating, in steps/s. The 64 ran the small job for 2,300 steps, and the 140 `--refine 5 --tiles 720 --steps 1900`. Each set had one checksum.

| | 64 machines | 140 machines | p99 over the mean step on 140 |
| --- | --- | --- | --- |
| The former balancer, without the samples | 106.3, 105.1, 98.2 | 65.0, 63.2, 66.9 | 5.4, 3.7, 4.8 |
| The final policy | 96.1, 107.3, 107.0 | 64.1, 53.8, 49.9, 67.2 | 4.3, 5.2, 4.9, 4.2 |
| Without annealing | 105.5 | 59.7 | 4.0 |
| With fences in rounds of 50 ms | | 59.6 | 6.4 |

The medians are 1.02 and 0.91 times the former's, where the model had promised 1.02 to 1.11. The loss was not profiled. In the two slow runs 7 and 10 nodes ended empty, against 3 or 4 in
three others. They moved 1,696 and 1,943 tiles in 23 migrations each, the two fast runs about 1,000, and the former balancer 529 to 620 in about 10.
Our guess is that the model's migrations are too cheap, since it has no cost for new connections. The model has now overrated a policy twice.

H2, H7 and the rate of H1 are missed. For H7, `coastal` times node 0's issuing, which waits for the step duration once in 20 steps, so the p99 is probably that wait; a shorter lead did not smooth it.
[delivery-rate.md](delivery-rate.md#one-flush-for-a-store) has the delivery.

What remains, in order:

1. Time the correct samples alone in at least five pairs. They lost 17% in one series, and nothing in two single runs here.
2. Switch between policies within one run. Runs of one policy differ by up to 35%, which is more than any gain that the model predicts.
3. Give the model the cost of a large migration, from the logs of 500 machines. A map that a recovery has restored should not get a new partition at once; the reverted commit has that rule.

## The lead of issuing (H8)

A map takes effect where the foremost node issues. `coastal`'s padded tiles count as large grid views, which lifts the limit of 1,024 operations, so that node was 20 to 40 steps ahead. It had
lifted the limit of c157696d too. The skew limiter's rounds are now fences for 10 s after two migrations, in shared memory only.

24 nodes on an idle machine, 750 steps, three alternating runs, in steps/s. The build had the correct samples, and the fences were not timed without them on 24 nodes.

| | Rate | Over the undisturbed 80.5, 84.8, 88.2 | From a proposal to its end |
| --- | --- | --- | --- |
| No fences | 48.5, 53.9, 51.7 | 0.60, 0.64, 0.59 | 0.68 s |
| **Fences** | 60.6, 58.7, 66.1 | 0.75, 0.69, 0.75 | 0.18 s |
| And rounds of 20 ms instead of 32, shorter windows, and a refill within 0.7 s | 58.1, 61.8, 65.5 | 0.72, 0.73, 0.74 | 0.13 s |

The ratio of the medians is 0.71, so H8 is narrowly missed. The first 3 s run at half the rate, since fences need two migrations, and each change costs about 0.5 s at a third.

With the former balancer and this fence, 2397dc72 gave 0.76 (0.72-0.78) in three pairs of 2,000 steps, which meet H8. Those runs last about 30 s, so their first 3 s weigh less.
The storm ran 16.7, 17.0 and 17.2 with fences and 17.3, 16.8 and 16.8 without; `hot-tiles` 48.5, 48.7 and 49.1 against 48.8, 49.5 and 48.6.
