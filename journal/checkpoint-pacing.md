# Copies that yield to the tasks

## Problem

A checkpoint loses 0.2 s on 32 to 200 one-core machines and 0.5 s on 800, and only 22 ms without its two remote copies
([checkpoint-interval.md](checkpoint-interval.md)). The median machine is idle half the time, so the loss arises on the few that are not.

## Options

A fluid model used the recorded speeds of 67 machines, groups of three, 17 ms of CPU time for each copy at each end, and the pace of the slowest machine.
For 63 machines it gave today's figures without tuning: a loss of 0.18 s, and 0.42 s until the copies are stored. It has no buffer between neighbours, so it is useless for 800.

| Option | Modelled loss, s | Duration, s | Verdict |
| --- | --- | --- | --- |
| Today | 0.18 | 0.42 | |
| The busiest eighth of the machines hold no copies | 0.16 | 0.41 | Not built: the past 150 ms predict the next burst badly, and it leaves the groups |
| And those send once, to a holder that forwards | 0.16 | 0.40 | Not built |
| Both ends use only their idle time, for up to 0.7 s; 1.5 s | 0.12; 0.11 | 0.72; 0.80 | Built |
| All three | 0.10 | 0.67 | |

Fewer bytes would help at no delay, but the mantissas are noise. These are the compressed shares of three packs of `coastal --refine 2` after 2,500 steps:

| | Share | ms for each MB |
| --- | --- | --- |
| Today: a shuffle of 8 bytes and LZ4 | 0.75, 0.57, 0.55 | 0.6 to 1.1 |
| A shuffle of 24 bytes, the size of an element | 0.71, 0.56, 0.55 | 0.5 |
| XOR with the previous element first | 0.75, 0.57, 0.55 | |
| The same with Zstandard | 0.68, 0.53, 0.51 | 2.4 to 3.6 |

The time level that the next step overwrites cannot be left out either: a `Write` view keeps its old content, and `coastal` relies on that in dry tiles.

## The signal

| Option | Assessment |
| --- | --- |
| A thread at idle priority | Measured before without a gain. The kernel's and the tunnel's work keep their priority, and a deadline cannot raise the thread's again |
| The runtime's own idle time | The holder is the agent, another process |
| The kernel's idle time, from `/proc/uptime` | Chosen. Both processes can read it, and it includes the network's work. A machine whose workers spin shows none, and does not wait |

## Questions for separate machines

Only they have slow machines and a costly network. In one run, with the policy drawn at random for each checkpoint: what does a checkpoint lose with and without
pacing, on 64 and on about 200 machines? And does a recovery start sooner when the spare loads with four threads and the repair waits for it?
