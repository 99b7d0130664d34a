# The checkpoint interval

## Problem

0.3.0 waited 50 times a checkpoint's cost, yet checkpoints took 13 to 18% of a run. Its cost was the mean CPU time of the nodes. A plot of
the rate on 64 machines shows what a run loses: 0.3 to 0.4 s for each checkpoint, about six times that mean. The slowest node delays all
others, and the kernel's work on the copies is in nobody's CPU time. [The new data path](checkpoint-data-path.md) halved both, so the
old rule then took twice as many checkpoints, and the small job stayed at 119 steps/s against 131 to 141 without any.

## Options

| Option | Verdict |
| --- | --- |
| Measure node 0's progress during each checkpoint | Not built. Its position is uncertain by about 20 steps, which is as much as the loss |
| Half of the time from the snapshot until all copies are durable, within 4 to 8 times the mean CPU time | Chosen at first; replaced below |
| Young's interval alone | With 0.2 s and one failure for each node and day, 64 nodes would wait 23 s, and lose more than 10 s at most failures |
| The shorter of Young's interval and 36 times the cost | Chosen: 8 to 9 s on 64 and on 800 machines |
| A slow trickle instead of one burst | No better; see below |

A cost of 3% and a loss of at most 10 s conflict at 800 nodes: detection and the restart take 2.5 s, and a failure just before an
acknowledgement repeats a whole interval and the second that saving takes.

## The loss, measured

`coastal` took a checkpoint every 2 to 3 s. The loss is the progress that the nodes lack from its start until 0.3 s after its
acknowledgement, against their rate in between. Each row is the mean of 5 to 9 checkpoints of one run, and they vary by half.

| | Until the acknowledgement, ms | Lost, ms | CPU time of a machine, ms |
| --- | --- | --- | --- |
| 64 machines: one burst, in chunks of 1 MiB; on another disk | 446; 459 | 117; 216 | 79; 92 |
| In tmpfs | 502 | 242 | 114 |
| Without compression | 455 | 186 | 98 |
| Only the node's own copy, which I8 forbids | 207 | 22 | 10 |
| Chunks of 120 KiB at the lowest priority | 1,046 | 186 | 135 |
| Chunks of 250 KiB, with pauses of three times their duration | 1,286 | 166 | 99 |
| 200 machines: one burst | 522 | 172 | 107 |
| Chunks of 250 KiB, with pauses of twice their duration | 1,465 | 322 | 151 |

So the cost is the network's, at about the 5 ms for each MB of plain TCP, and not the disk's. A trickle saves nothing and makes every
checkpoint older. The loss is about 5 times the CPU time that the nodes measure, so the term for the duration is deleted.

Two faults of the estimate appeared in runs with output. The copies of output files counted as a checkpoint's CPU time, and a longer interval then held
more of them: it grew to 19 s. And the first checkpoint came during the set-up, before any node had reported its fields, and just before the first
migration moved half of the tiles. A cost of at least 0.2 ms for each node now defers it to 5.8 s on 800.

On 200 machines the interval was then 8 to 10 s, and a pause cost up to 12 s. The targets for the cost and for the loss conflict there, and the sum of both is flat
between 6 and 10 s. So the interval stays at 6.4 s until that would cost 5%.

## Large state and frequent failures

**Questions for separate machines.** The development machine has five runnable threads for each core, so it gives no times. Where does a
one-core machine spend a checkpoint's CPU time, and rank 0's that of a delivery? What do R3 and R4 lose with the schedule below?
