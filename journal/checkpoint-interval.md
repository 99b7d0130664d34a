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

With 1 GiB on each node, the estimate of 15 ns for each byte deferred the first checkpoint to 323 s. And on an overloaded machine with a kill every 3 s, Young's
interval exceeded the time between failures: ten epochs in a row started from one checkpoint. The development machine had five runnable threads for each core, so
three clusters answered these questions: where does a one-core machine lose a checkpoint's time, and what do R3 and R4 lose with a new schedule?

| Change | Reason, and own gain |
| --- | --- |
| The loss of progress is measured, and may lower the cost from 5 times the CPU time to 1 | Rejected above for its noise. Large state loses seconds, so a prior with the weight of 0.25 s of CPU time serves both. The run's first checkpoint is no sample |
| No unmeasured estimate defers a checkpoint beyond 15 s | Measured with 20 s on three 8-core machines: first acknowledgements at 32.7, 46.7 and 49.6 s, hence 15. The large `ocean` runs now contain a checkpoint |
| The interval is at most a third of the time between failures, and is checked at each event instead of each tick | On the overloaded machine, each of 18 epochs after the second failure then saved a checkpoint. A quarter gained no time: see below. A third was not timed |
| Spares count failures too | After each loss of the coordinator, its successor knew no failure rate, and that epoch saved nothing. Not timed |
| A checkpoint of the program blocks requests from its start | Two short runs took a needless checkpoint before the final one, for 0.5 to 0.7 s |
| The interval may be 50 times the cost instead of 36 | With less CPU time in holders it had fallen to about 5 s on 16 machines. There, four alternating pairs ran 125, 96, 105 and 95 steps/s, and 120, 119, 114 and 101 without checkpoints. Not timed afterwards |

**R4,** with the limit of 20 s and 4 nodes on one disk. Later checkpoints took 3 to 8 s, stalled a step for 0.15 to 1 s, and came every 19 to 47 s. One run's positions
give a cost of about 5%. One kill, 26 s after the last snapshot, lost 40 s. Of those, the spare took 8.7 s to fetch 1 GiB, with one request of 1 MiB at a time.
The first snapshot stalled for 2.8 to 4.7 s, probably for new pages of the page cache.

**R3,** `coastal --refine 3 --steps 4500` on 7 nodes and 2 spares of 8 cores, which takes 20.4 s without kills. Runs alternated:

| | Wall time | Repeated work |
| --- | --- | --- |
| Before | 51.3, 50.8 | 19.6, 16.0 |
| A quarter of the time between failures | 48.9; not finished after 70, with steady but slower progress | 8.3 |

The guess was that a checkpoint there costs its CPU time, 0.05 s. The totals imply 0.25 s, so more checkpoints only traded one loss for the other. The log of the
unfinished run was lost, and whether the machine had slowed is unknown.

## Where the loss arises

32 one-core machines with 8 MB of changing fields each were sampled at 1 kHz through six checkpoints. The figures are the mean ms in a second.

| | Idle | Tasks | Rest of the issuing thread | Sending copies | Agent | Tunnel |
| --- | --- | --- | --- | --- | --- | --- |
| Between checkpoints | 469 | 318 | 52 | 1 | 1 | 74 |
| The second that begins with one | 440 | 253 | 54 | 16 | 32 | 103 |

A checkpoint takes 90 ms from the mean machine and 200 ms from the run. The snapshot takes 5 to 18 ms on the median machine. The guess was a stall on a lock, the disk
or a retransmission, but the timelines show none: the three or four slowest machines are simply busy for the 0.4 s of the replication. A cheaper checkpoint
therefore needs holders that are not on the critical path, or fewer bytes on the network. R1 and R2 together need a [local recovery](rollback-in-place.md).

## Large state on separate machines

Question: with 1 GiB on each node, what do checkpoints cost while nothing fails, what does a kill at a uniformly drawn time lose (R4), and what does a handover lose (R5)?
One machine has one disk and one memory bus for all nodes, and each answer needs many runs of minutes. Independent groups of 4 machines run them at the same time.

`large_state 256 768 2200` ran at c8780bd3 on groups of 4 machines with one worker each: 2 minutes, at about 52 ms a step. All 42 runs that finished had one checksum, those without checkpoints included.
The tunnel carries about 85 MB/s out of a machine, and uses its cores.

| | 2 cores | 1 core |
| --- | --- | --- |
| First acknowledgement, s | Median 44.6 (40.7-62.3), above 45 in 11 of 25 runs | 58-66 |
| Loop with and without checkpoints, s, in alternating pairs | 137/112, 132/117, 123/113, 115/104, 138/122, 118/121, 126/119, 120/109: 10% | 181/131, 184/136, 188/136: 38% |
| A later checkpoint: progress lost; time until its acknowledgement, s | 5.2 (2.7-7.9); 11 (7-15) | 11-13; 15-22 |
| Interval after the second checkpoint, s | 56 to over 76 | Over 100 |
| Wall time lost to a kill with a spare, against the mean of 139 s without one | 30, 70, 15, 94, 43, 49, 51, 87, 36: mean 53 | 88, 54 |
| The same without a spare; the node restarts at once | 67, 126, 107, 96, 95, 115, 89, 75: mean 96 | |

Kill times were drawn from 12 equal parts of 130 s. Three runs of each kind did not finish in the cluster's time, and those with a spare had late kills, so 53 s is too low.

- The stall of a snapshot is 1 to 5 s, where the roofline gives 0.1. These VMs take that long to touch new pages: a migration of a few 16 MiB tiles stalls a run without checkpoints for 1 to 3 s too.
- While the copies travel, the steps run at 62% of their rate. A local profile of the saving is flat: no function has over 4% of it, and LZ4 on these incompressible data has 2%.
- After a kill, the start takes 6 to 10 s, and the repair slows the steps in the same way for 25 to 30 s.
- Without a spare, three nodes take over the tiles and write them again, constant ones included. The handover to the returned node repeats that.
- `lost_seconds` omits the repeated work if that handover comes before the run has caught up: it gave 7 to 11 s in four such runs. The manual now says so.

So with a cost `C` of 5 s, no interval meets both targets: 5% needs 100 s, and the fixed parts of a loss already exceed 25 s.

**2 GiB.** Four runs of 1,466 steps had one checksum, one of them without checkpoints. First acknowledgements came at 67, 70 and 76 s. The loop took 171 s against 133, and two kills lost 28 and 67 s of wall time.

**Disks.** At 1 GiB the rule gives 4.5 GiB. The fullest disk held 5.0 to 5.6 GiB without a fault, up to 6.4 with a kill and a spare, and 7.3 without a spare. At 2 GiB it was 9.7 and 12.6 against 9.0.
The excess is the final checkpoint, tiles that the balancer has moved, whose constant fields are written again, and the repair. None of these can go while an acknowledged checkpoint keeps its copies, so the rule was corrected.

**R5.** `coastal --refine 3 --tiles 82 --steps 5000` has the small job's state on each of 16 one-core machines. One added node and two drains, of which one had a spare, cost 2.25, 1.01, 0.34, 1.69, 1.10 and 2.08 s in six alternating pairs of 38 s:
0.47 s (0.11-0.75) for each. All 12 checksums were equal, and no work was repeated. The 17th node was active for 14 s, which may hide up to 0.3 s of each.

Second question: do idle cores bring `C` down far enough, and what does an interval of 15 s trade? Groups of 4-core machines answer that.

**With idle cores,** at 6a79c2cb. Twelve 8-core machines each ran the case itself, with 3 nodes on one disk, since 4 do not fit it. Groups of 4 machines of 4 cores ran the program as above.
Each setup had one checksum, in 38 and 12 finished runs of 60 to 210 s.

| | 3 local nodes, 8 cores | 4 machines of 4 cores |
| --- | --- | --- |
| First acknowledgement, s | Median 28 (24 to over 84), above 45 in 3 of 25 | Median 45 (34-54), 7 runs |
| Loop with and without checkpoints, s | 74/61, 82/81, 78/69, 82/81, 102/89, 94/91, 93/91, 95/86: 7.8% | 92/88, 118/105: 9% |
| Of that, the first snapshot's stall | 3 s, or 3.7% | |
| A later checkpoint | A stall of 0.6 to 1 s, every 25 to 45 s | 1.2 to 3.5 s, every 33 to 39 s |
| With `--checkpoint-interval 15` | | 113/88, 102/105: 12% |
| `lost_seconds` of a kill with a spare | 3, 11, 25, 33, 42, 19, 19, 37, 82, 83: mean 35 | 5, 36, 41, 28, 28, 49: mean 31 |
| Wall time lost, against the same machine's runs without a kill; against 119 s | 2, 16, 25, 24, 44, 10, 50, 83, 114: mean 41 | 8, 60, 39, 54, 37, 65: mean 44 |

The kill times came from 12 and 6 equal parts of the run. Two local ones fell after its end. The losses of 82 and 83 s are from two machines whose first checkpoint had written only 90% of its 9 GiB by then. Their later checkpoints were slow too,
and one run ended without its final checkpoint, so their disks were probably slow; that was not measured. Without them both means are 24 s.
One of those machines had no run without a kill, so its 114 s are against the mean of all others, and its second run did not finish.

So the cost and the loss of R4 are missed in every setup, by least on local nodes. The schedule was left as it is:

| Option | Why not |
| --- | --- |
| A shorter interval | The cost is already above its target. At 15 s it was 12%, though from two noisy pairs |
| A longer one | The loss is already above its target |
| An earlier first checkpoint | Not tried. It would advance the first acknowledgement by as much, but every run of 6 to 15 s with a large state would pay for it |
| A spool with `O_DIRECT` or recycled pages, against the stall | Not built. It is the largest part of the local cost, but the stall is these VMs' time for new pages, and a slow disk would then stop the worker |

## Frequent failures on idle cores

R3 as defined: `coastal --refine 3 --steps 5000` on 12 nodes and 2 spares, with a kill every 3 s. Two runs at a time shared the disk of a quiet machine with 32 virtual CPUs, on 16 each.
There were three rounds, and all checksums and output files agreed. An experimental build of c0630d2f logged rank 0's steps and had the two variants.

| | Wall time, s | Rate over the undisturbed one |
| --- | --- | --- |
| No kills: 0.5.0; new | 27.4, 28.0, 24.2; 27.2, 28.2, 23.6 | |
| 0.5.0 | 62.8, 65.0, 62.7 | 0.44, 0.43, 0.39 |
| At most a third of the time between failures | 48.0, 44.8, 43.5 | 0.57, 0.63, 0.54 |
| And no balancing in the first 3 s after a recovery (not kept) | 50.5, 50.2, 49.4 | 0.54, 0.56, 0.48 |
| **A sixth** | 39.5, 39.5, 39.8 | 0.69, 0.71, 0.59 |

| Seconds lost for each kill | A third | A sixth |
| --- | ---: | ---: |
| Repeated steps | 0.99 | 0.77 |
| From the last logged step to the first of the new epoch, of which the restart is 0.10 | 0.22 | 0.21 |
| Slower steps in the first half second | 0.07 | 0.08 |
| Checkpoints, at 40 to 50 ms each | 0.09 | 0.15 |

The guess that each new balancer's migrations waste time was wrong: without them the map never improved, and a step took 5.9 ms instead of 5.3.

A checkpoint cost under half of the estimate, which starts at 5 times the CPU time in every epoch. With a sixth, 30% of the executed steps were repeated ones instead of 35%.
**That explains only about half of the 12% gain.** All steps of those runs were also 6% faster, for no known reason.

e53e6472 takes the sixth only after two failures, and not below Young's interval for the CPU time alone, so that an expensive checkpoint keeps the third. That form ran on a machine of 8 cores, which leaves none idle.
In the one pair that finished, it took 26 checkpoints instead of 14, and 23.7 s instead of 22.9.

**R3 is missed.** The repeated work includes the first two kills, before any failure rate is known. A target of 0.8 allows 0.6 s for each kill, and everything but the repeated work already takes 0.4.
