# Patterns of critical reductions

## Problem

An implicit step of `coastal` has 9 dependent reductions. On 16 one-core machines its critical path had 28 messages a step, each 2.5 ms in flight,
which was 61% of the time. One-core machines used the tree fitted to the halos, with 4 hops on 64 machines. Machines of several cores
used recursive doubling, with 3 hops on 8 and 6 on 64.

## Options

The pattern changed after every 18 reductions of one run, because the machines drift ([method](cost-of-a-step-outside-tasks.md#method)). Reductions a
second, with the rest of the step included, over about 300 reductions each on 64 machines and 450 on 8:

| Pattern | Hops | 64 of one core | 8 of 8 cores |
| --- | --- | ---: | ---: |
| The fitted tree | 4 on 64 | 31.4 | 68.0 |
| The same, with one exchange among the root and its inner children | 3 | 38.5 | |
| Groups of 4 consecutive nodes, whose parents exchange | 3 | 37.8 | |
| **Groups of 8** | 3 | **46.3** | |
| Radix 2 | 3 on 8 | | 83.9 |
| Radix 4 | 3 | 38.4 | |
| Radix 8 | 2 on 64; 1 on 8 | 32.3 | **107.8** |

The guess that the fewest hops win was wrong on 64 one-core machines. Radix 8 makes every machine handle 14 frames, the slowest too. A group's parent handles
a frame for each member and each group, so groups of √nodes are best. On 16 one-core machines, single runs gave 7.8 steps/s for the tree, 9.6 with
the exchange at its top, 9.7 for radix 4 and 10.9 for one stage.

## Choice

`AllReducer` runs any list of stages, and takes all critical reductions. Timed trials misled before ([message-path.md](message-path.md)), so the
only measurement is the kernel's minimum round trip time of the data connections, which needs no message. Beyond 256 nodes the pattern is a tree of
fan-out 16 or less with the exchange at its top. That was not timed, nor were groups on machines of several cores.

| The small job, implicit, 100 steps, on 8 machines of 8 cores; alternating, equal checksums | Steps/s |
| --- | --- |
| 0.5.0 | 7.9, 13.2, 12.0 |
| One stage | 12.3, 15.3, 14.7 |

**H4 is missed:** 1.2 times on 8 machines, and 1.5 times for each reduction on 64, where whole runs were not compared with the release. With one stage,
messages in flight are still 57% of the critical path. A bare round of 100 bytes among those 8 machines took 5.7 ms, and a step needs about 12 rounds.
