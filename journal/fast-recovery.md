# Fast recovery

**Problem.** In 0.2.0 a crash cost 31 to 51 s and a pause 53 to 77 s: a 60 s checkpoint interval, a fixed timeout, an
election, the set-up, the fast-forward, and a second restart when the node returned. docs/fault-tolerance.md has the
resulting rules.

## Two designs

Global rollback to standbys is built. The alternative keeps sent messages, so that only the failed rank repeats work.
Its prototype is commit 50815ae, which the next commit removes. It logs frames and replays a rank from them, with the
correct checksum; it does not reconnect that rank to the others.

Single runs of `coastal` over TCP on a shared machine, with one worker on a node: `--refine 2 --tiles 42` on 7 nodes
(about 4 MB each, constant fields included) and `--refine 4 --tiles 24` on 3 (about 140 MB). Equal runs differed by 20%
and more, so the rates show only large effects. Time lost is the report's, for a crashed node with a spare.

| | 4 MB | 140 MB |
| --- | ---: | ---: |
| Steps/s: no checkpoints or standby; fork; follower | 920; 698; 745 | 9.1; 10.0; 9.0 |
| PSS of a node's programs in MB, in the same order | 16; 21; 24 | 156; 169; 166 |
| Seconds lost: new processes; fork; follower | 1.6; 1.8; 1.9 | 2.2; 2.7; 2.4 |
| Of those, until tasks run | 0.10; 0.08; 0.11 | 0.50; 0.43; 0.41 |
| Steps/s without and with a message log | 766; 792 | 8.7; 11.1 |
| Message log, MB for each second of the interval | 23 | 2.5 |
| Replay speed over normal speed | 1.2 | 2.8 |

A replay must still compute, and the other nodes wait for it. At those speeds it would save an estimated 0.3 and 1.4 s. It
needs the same checkpoints and a standby for the failed rank, and also logs of migrations and shared-memory transfers.
Frames cannot be replayed early either: the first attempt crashed when a reduction's result preceded the node's own input.

These runs are too short for a standby to matter. The interval gives the gain here.

## Fork or follower

A follower on every node issues every launch again: 29,000 launches of 14 ns in a 15 ms step are 2.7% of a busy core.
It also repeats the set-up. A dormant fork does neither, so workers fork, and spares, which are idle, follow.

A promoted standby gets a new tracer. Processes reach a checkpoint by different paths, and with their old tracers they
found different fragment boundaries and reported a divergence.

## On 64 one-core machines

`coastal --refine 5 --tiles 1024` with 3 spares and 26 MB on a node, single runs, before commit 3096f00:

| Fault | Seconds until tasks run | Seconds lost |
| --- | ---: | ---: |
| Power loss | 0.96 | 11.0 |
| Pause | 3.06 | 12.8 |
| Coordinator killed | 2.13 | 12.1 |

The new epoch took 0.07 s. Without faults, 700 steps ran at 36.0 steps/s, against 45.1 without checkpoints. The cost model
had two errors. It counted 6 ms of CPU time for each MB, where the run lost 20 to 40 ms. And it derived the second interval
from the first checkpoint, which includes the constant fields. The cost is now the larger of CPU time and the main thread's
wait for its core, and the first checkpoint counts a quarter.

With a cost C for each checkpoint, an overhead of 2% repeats 25 C on average. Losing 2 s therefore needs C below 80 ms,
which three copies of 26 MB on those machines exceed.

## Slow workers

The balancer measures node speeds, so the policy of slow-workers.md, with its histograms and restart budget, is deleted.
A spare joins in a handover, which replaces every engine at a checkpoint. Adding a node to running engines would spare
the reload of tiles, but collectives, copies and connections all assume the epoch's node count.

## Open

- No failure after billions of launches has been measured.
- Three mutations survive 300 seeds and are not kept: promoting a standby beyond the checkpoint, omitting the epoch checks
  of a succession request, and dropping the line count from a succession. Unit tests of `StandbyPool` and
  `Succession` now check all three.
