# Scheduling by rounds

## Problem

0.3.0 ordered tasks with paced passes over the window, held frames with timers that followed the measured cost of sending, and
paced its other flushes: three feedback loops. Its profiles put 30% of the small job's critical path, and 14% of the ocean's,
in frames that waited to be flushed.

## Holds are not the loss

`coastal` with static placement and no checkpoints, single runs:

| | Frames for each node and step | Steps/s |
| --- | --- | --- |
| 64 machines: 0.3.0 | 5.3 | 110, 116 |
| The same with no holds | 20.7 | 75 |
| 200 machines: 0.3.0 | 6.6 | 76.8 |
| Rounds by stream position (the first design below) | 6.1 | 77.7, 76.5 |
| The same, flushing everything whenever a node is idle | 10.6 | 71.6 |

So the guess that the 30% could be won was wrong. A frame costs a machine 0.16 ms, and the wait for the other tiles of a round is
cheaper. What a new policy could give on these machines was fewer mechanisms; on shared memory, no holds at all.

## Options

| Option | Verdict |
| --- | --- |
| Store a schedule with each linked trace, behind a queue of compared fragments | Not built. A node loses its links at each migration near it, about once a second, and fresh analysis would still need a policy. The whole runtime library has 9 to 10% of a node's CPU samples, and the old ordering had 1% |
| Rounds by position: a send starts a round if its producer follows the start of the current one | A node whose tasks precede all its peers' would merge two dependent exchanges, and take turns with them. Receives had to count too, with the position of the remote write |
| The same with receives | Three libraries of two exchanges each needed 3 rounds a step: 11,100 frames in a test whose minimum is 7,200 |
| Also wait for a few ready tasks before a flush | Not built: a node that lags would merge dependent rounds |
| Exchanges by field, which move to an earlier round when a later send depends on them | Chosen: 7,530 frames |

The ring of issued operations is already a queue of compared launches, so a second queue would only let a map apply sooner. On the
machines, issuing is 10 to 18 steps ahead of execution, or about 0.12 s of the 0.4 s from a plan to its last tile.

## Gain by itself

None that exceeds the noise on `coastal` (above). `dunmere` with one tile on each of 64 machines ran 43.4 against 44.1 steps/s with
the first design, and 50.5 against 47.8 with the chosen one and the new balancer; single runs of 9 s.

One figure fell: a ring of empty tasks over loopback TCP takes about 1.5 times as long. Flushing at most every 100 us while short tasks
are ready did not help (1,033 against 1,636 steps/s). Also leaving short tasks out of the rounds recovered most of it on a loaded machine (0.77
ms against 0.94, and 0.69 for 0.3.0). That was not kept, because it sends partial frames and was not measured on separate machines.

Reductions are still collectives outside the trace, and the fitted tree, the radix trials and the poll pacing remain.

[compiled-schedules.md](compiled-schedules.md) continues this: it stores the rounds, removes the poll pacing and repairs the TCP figure.

## The lead of a node without tiles

`SkewLimiter` is now always on, and grows only from completed rounds. Making its rounds fences was written and withdrawn before
it ran: a loop over many long tasks reaches the last node's tiles only after all others', so a window of 0.3 s of finished
positions would let one node work at a time. For the same reason the shortest interval is now four times the tile count.
