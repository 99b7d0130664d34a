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
| Half of the time from the snapshot until all copies are durable, within 4 to 8 times the mean CPU time | Chosen. It is an estimate, and not a measurement of lost time |
| Young's interval alone | With 0.2 s and one failure for each node and day, 64 nodes would wait 23 s, and lose more than 10 s at most failures |
| The shorter of Young's interval and 36 times the cost | Chosen: 8 to 9 s on 64 and on 800 machines |
| A slow trickle instead of one burst | Not compared on machines |

A cost of 3% and a loss of at most 10 s conflict at 800 nodes: detection and the restart take 2.5 s, and a failure just before an
acknowledgement repeats a whole interval and the second that saving takes.
