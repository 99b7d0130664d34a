# The critical path of a step

## Questions for separate machines

1. An iteration of the implicit solver takes 15 ms on 64 one-core machines. What does a bare program need for the same frames, and in which order should
   halos and the reduction leave?
2. Which waits does a timeline of the explicit and the implicit job show on those machines?
3. After those two: what do fewer, better machines gain, on both shapes? What do halo buffers and a limit on holds gain?

## The implicit solver is at the speed of bare sockets

A bare program on 64 one-core machines ran the iteration: 1.5 ms of work, halos of 3,000 bytes on a hexagonal grid, and a reduction in groups of 8.
The variants alternated every 24 iterations, 240 iterations each. These machines were noisy: `coastal` took 21 ms for each reduction on them.

| Milliseconds | Mean | Median | p10 |
| --- | ---: | ---: | ---: |
| Halos leave as their tiles finish, as in Reprise | 25.2 | 21.1 | 13.2 |
| Halos leave after the value | 23.0 | 18.6 | 11.8 |
| The same, spinning | 23.8 | 20.4 | 12.6 |
| The same, and the groups' roots have no work | 20.0 | 16.7 | 10.1 |
| Halos travel in the frames of the reduction | 21.1 | 17.5 | 11.0 |
| No halos | 18.9 | 15.5 | 10.1 |
| No halos and no work | 11.6 | 9.8 | 6.2 |
| That with one root and 2 hops; with 4 hops | 11.3; 12.9 | 8.9; 11.0 | 6.2; 7.7 |

The first estimate of the limit was 8.5 ms, from 1 ms for a hop and 0.125 ms for each end of a frame. It was wrong, because a hop among 64 machines takes as long as
the slowest. A frame was in flight for 1.3 ms at the median, 3.1 at p90 and 8.5 at p99, and for a mean of 3 to 7 ms towards 9 of the machines. 1.5 ms of work
added 7 ms for the same reason. No order or pattern gains more than a quarter, and the tasks are 5% of the time. Only fewer machines can gain more.

**Nodes without tiles** were still on the path: each sent a message for every reduction, and the pattern learned of them only at the 16th, 256th and 4,096th.
The pattern now follows the tile map. Whether an empty node can have a value is decided from the stream, so that all nodes agree. Two dynamic designs were rejected:
a root that counts values cannot name the peer that it waits for, which the detection of divergence needs, and a second attempt after a miss doubles the stages.

## The explicit step

For a tile, with a dependence on the neighbouring tiles marked by *:

    substeps(n)* -> border(n) -> transport(n)* -> classify -> substeps(n+1)*

The tracers cannot be deferred, because `substeps` overwrites the transports that they read. Both halos already share a frame. In a timeline of 64 machines,
tasks were 1.6 ms of a mean step of 9.0. The critical path was 46% frames in flight, 31% frames that were held, and 16% tasks, mostly as stalls of 10 to 60 ms.

The holds had a cause that we had not seen. `border` takes 3 us, but ran up to 2.2 ms after its `substeps`. Its field has one time level, so `border(n+1)` of a tile
follows `transport(n)` of each **local** neighbour, which waits for a message. With 5 tiles on a node, nearly every outgoing frame thus waited for every incoming one.
Remote readers never had that effect, since they read a copy. A *halo buffer* gives local readers one too.

A discrete-event model of the tiles chose among the candidates. It has tasks of 0.21 and 0.065 ms, 0.1 ms at each end of a frame, and a flight of 0.6 ms plus an exponential 0.5.
Each machine freezes for a log-normal share of its time, with a median of 5%, in Pareto-distributed intervals of 0.8 to 60 ms. The share was chosen to give the measured
step. Milliseconds for a step, as means of 3 to 5 seeds; only figures in one cell are comparable.

| Change | 64 machines | The best 48 of them | 500 or 800 |
| --- | --- | --- | --- |
| Halo buffers | 8.18 to 7.41 | 5.79 to 5.44 | 10.88 to 9.85 |
| Instead, all `transport` tasks run first | 8.58 to 8.49 | 5.76 to 5.68 | |
| With buffers: the tiles that complete a frame run first | 7.74 to 7.72 | 5.40 to 5.34 | 10.18 to 10.15 |
| With buffers: a frame is held for at most 3 ms; 8 ms | 7.74 to 7.61; 7.62 | 5.40 to 5.31; 5.34 | 10.18 to 9.65; 9.73 |
| With buffers: no frame is held | 7.73 to 8.39 | 5.40 to 6.29 | |
| The wait for the step duration, with a reduction of 15 ms; 60 ms | 7.74 to 7.79; 7.86 | 5.40 to 5.44; 5.51 | 10.18 to 10.26; 10.35 |

So the order of tasks is worth 1%, not the 7% of [the coarser model](lending.md), and the wait every 20 steps costs 1 to 2%. It is no barrier: its value is 20 steps old.
Frames for corner neighbours cannot travel through a common neighbour, because every halo is needed in the next step, and two steps in one frame double the hops of a
triangle of nodes. Neither was built.

## Measured on 64 machines

One run of 12,000 steps switched the halo buffers every 100 steps, and independently the policies every 0.4 s. "±" is the standard error.

| Change | Rate over the unchanged one | |
| --- | --- | --- |
| Halo buffers; 58 intervals each | 1.03 ± 0.03 | Open |
| The same on another 64 machines, in a run that its time limit ended; 61 each | 1.02 ± 0.04 | Open |
| An idle node holds a frame for at most 4 ms | 0.99 ± 0.03 | Not kept |
| Collectives are never held, and the end of a wait flushes no incomplete frame | 1.03 ± 0.03 | Not kept |
| Implicit, 8 machines of 8 cores: halos wait for the ready tasks, and so leave with the value | 0.96 ± 0.07 | Not kept |

The runs that switch buffers have a further field, so their checksums have no reference.

**None is significant,** and the model's 10% for the buffers is three standard errors above the two measurements together. So their gain is not confirmed. They are still
in the code (95dba819), and [200 machines](tuning-the-step-at-scale.md#messages-and-limits) later gave 1.04 ± 0.03.

**H2 is missed by these changes.** What stands in the way is the machines' stalls: [leaving out the worst](fewer-machines.md) gained nothing either.

**H3 is missed.** On 8 noisy machines of 8 cores, two alternating pairs gave 142 and 77 steps/s against the release's 112 and 62, which is 1.26 times. The tasks would have allowed 375.
On another 8, 3b36cba5 ran 2,000 steps at 180, 143 and 154 steps/s, alternating with the release at 110 and 88, which is 1.6 times. The changes that contribute were not separated.
Apart from one gap at the start of the timeline, the first set's critical path was 39% frames in flight, 29% tasks, 10% copies, 7% scheduling and 7% held frames, which were 29% in the release.

## The round of halos on one machine

[The rise from 1.8 to 2.2 µs](figures-of-0.6.0.md) was not reproduced, so no cause was found. fd8b5b89 alternated with 0.5.0 on a quiet machine of 32 cores. By mistake its 16 nodes had two workers
each instead of one, so these figures do not replace the earlier ones. Microseconds for a round, with equal checksums:

| | 0.5.0 | New |
| --- | --- | --- |
| Halos | 4.73, 4.61, 5.37, 4.00 | 2.49, 4.68, 4.56, 4.44 |
| Halos over TCP | 35.7, 35.9, 36.4, 39.1 | 35.0, 37.2, 37.1, 31.1 |
| A blocking all-reduce | 6.61, 7.00, 6.20, 5.40 | 7.21, 8.68, 7.81, 5.86 |

The all-reduce was slower in each pair, by 9 to 26%, which is unexplained. On 2 nodes of one worker, on a loaded machine, it took 1.44 and 1.24 before and 1.38 and 1.21 now, and the reducer's
share of the samples outside spinning rose from 9 to 11%.
