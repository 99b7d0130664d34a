# The small job of 0.7.0 beside 0.5.0

## Questions for one cluster

It has two groups of 64 one-core machines with 2 spares each, and 8 machines of 8 cores. Local nodes have neither their latency nor their slow machines.

1. What are H2, H3 and H4 with the final code, and what do the hand-written baselines reach on the same machines?
2. What are R1 and R2 with checked results, and what do intervals of 2 and 11 s make of them?
3. What share of plain TCP's rate does the delivery reach (H6)?
4. How much shorter is [the set-up](set-up-and-exit.md) without the chain through the planners?

## Results

e53e6472 alternated with 0.5.0. Runs with a log of their events had an experimental commit on top. All checksums of one job agreed, and the small job's was 93b2407a70d3ee8e.

| Steps/s in the loop | 0.5.0 | New | Ratio of medians | Launch to exit, s: 0.5.0; new |
| --- | --- | --- | --- | --- |
| H2 | 86.9, 110.3, 101.7 | 103.7, 109.9, 84.4 | 1.02 | 37, 31, 35; 32, 30, 39 |
| H3 | 84.2, 125.5, 160.9 | 155.3, 128.0, 188.8 | 1.24 | 38, 25, 20; 22, 25, 17 |
| H4 on 64 machines | 4.13, 3.10, 3.93 | 6.27, 4.10, 6.23 | 1.59 | 31, 36, 31; 22, 28, 22 |
| H4 on 8 of 8 cores | 12.28, 8.33, 10.39 | 11.94, 8.16, 10.25 | 0.99 | 11.6, 16.1, 11.8; 12.7, 16.4, 13.3 |

**On 8 machines, the implicit solver was slower than 0.5.0 in each pair,** by 2% in the loop and by 0.3 to 1.4 s from launch to exit. Each new run had two migrations, presumably
[a trial of fewer machines](fewer-machines.md) and its undoing, and its slowest step took 0.8 to 2.0 s instead of 0.2 to 0.3.

| `dunmere`, steps/s | Reprise | Hand-tuned | Per-library |
| --- | --- | --- | --- |
| 64 machines, 64 tiles, 700 steps | 29.2 | 19.9 | Not finished in 70 s |
| The same on 8 of 8 cores | 57.6, 70.6, 62.8 | 40.4, 49.8, 42.5 | 17.7, 26.2, 19.8 |
| There, 200 implicit steps | 29.9, 24.6, 25.4 | 14.1, 7.5, 9.6 | |
| There, 110 steps of the storm on 1,024 tiles | 13.8, 13.6, 13.4 | 8.5, 7.1, 6.8 | |

The baselines ran on Reprise's transport, since the machines cannot start MPI. On 8 machines they had a node for each core, against Reprise's one node of 8 workers, so they sent more frames. Reprise's loops in the last two rows lasted 7 to 9 s.

| The second 64 machines | Round 1 | 2 | 3 |
| --- | ---: | ---: | ---: |
| Steps/s with checkpoints; with `--checkpoint-interval 0` | 103.9; 100.0 | 101.1; 95.7 | 93.3; 82.6 |
| One machine paused for 6 s, at second | 10 | 12.1 | 14.2 |
| Wall time over the undisturbed run's, s | 12.1 | 4.2 | 6.5 |
| The loss in `--report`: new; 0.5.0 | 9.8; 8.7 | 5.5; 4.0 | 6.8; 5.9 |
| Detection, in both | 3.25 | 2.25 | 1.75 |
| New epoch and start: new; 0.5.0 | 0.42; 0.43 | 0.39; 0.45 | 0.41; 0.56 |
| Repeated work: new; 0.5.0 | 6.1; 5.1 | 2.8; 1.3 | 4.6; 3.6 |

Whole runs cannot resolve R1: those with checkpoints were faster in each pair. Within the six logged runs, 26 checkpoints lost 0.15 ± 0.04 s each, against the 2 s before and after. They were acknowledged after 0.63 s and came every 6.5 s,
which gives **2.4 ± 0.6%.** One of them lost 1.0 s.

The new build repeated about 1 s more in each pair. Both were paused at the same second, so the three pairs share one offset between the builds' checkpoints, and do not show a longer interval. The failure timeout starts at 10 s and reaches its minimum after 20 s,
so these early pauses cost 0.5 to 2 s more than a later one.

For H6, 200 steps with a snapshot every 15 delivered 1,425 MB in 18.5 s from launch to exit, and in 18.8 s with 0.5.0. Plain TCP had just brought the same machine 193 MB/s. That is one pair.

**Not run,** because the machines were slow and had to be given back: the intervals of 2 and 11 s, two more rounds of H6 and of the baselines on 64 machines, and `socket-exchange`.

## The targets

All seven are missed, R1 within its error.

| | Target | Figure | Profile | Measured attempts |
| --- | --- | --- | --- | --- |
| H3 | 2 times, or 65% of 400 steps/s | 1.24 times; 39% | [The critical path](critical-path-of-a-step.md#measured-on-64-machines) | [Flush policies](cost-of-a-step-outside-tasks.md); [fewer machines](fewer-machines.md#forced-selections) |
| H4 | 2.5 times | 1.59 and 0.99 | [Bare sockets are no faster](critical-path-of-a-step.md#the-implicit-solver-is-at-the-speed-of-bare-sockets) | [Patterns of reductions](reduction-patterns.md); [fewer machines](fewer-machines.md) |
| H5 | 9 s | [12 to 15 s on 495 machines](tuning-the-step-at-scale.md#the-run-at-full-size) for set-up, pause and exit, and about 7 more for checkpoints and snapshots. The set-up on 127 is now 0.8 s shorter | [Phases](where-the-time-goes.md#what-stands-in-the-way); [waits](set-up-and-exit.md#profile) | [Storage connections and relays](where-the-time-goes.md#hard-cases); [the chain and the first plan](set-up-and-exit.md#the-chains-through-the-planners) |
| H6 | 85% of TCP | 40%, with the small job | [Rank 0's machine](delivery-rate.md#one-flush-for-a-store) | [Eviction, threads, `O_DIRECT`, `syncfs`](delivery-rate.md) |
| R1 | 2% | 2.4 ± 0.6% | [32 machines at 1 kHz](checkpoint-interval.md#where-the-loss-arises) | [Trickles and the interval](checkpoint-interval.md); [pacing](checkpoint-pacing.md) |
| R2 | 4 s | 6.5 s (4.2-12.1) in the small job; 6.4 s (4.6-7.8) on 495 machines, as the runs report it | [The timeline](recovery-timeline.md), and the table above | [Detection](failure-detection.md#one-minimum-for-all-sizes); [the spare's load](recovery-timeline.md#the-start-on-500-machines-and-with-large-state); [a message log](fast-recovery.md) |
| R3 | 0.8 | 0.69 (0.59-0.71), against 0.43 for 0.5.0 | [Each kill's loss](checkpoint-interval.md#frequent-failures-on-idle-cores) | There: a sixth; no balancing. [A quarter](checkpoint-interval.md#large-state-and-frequent-failures) |
