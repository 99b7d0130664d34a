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
| Both ends use only their idle time, for up to 0.7 s; 1.5 s | 0.12; 0.11 | 0.72; 0.80 | Built in 15c1caa4, and removed: see below |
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

## Measured, and removed

Only separate machines have slow cores and a costly network. The questions were what a checkpoint loses with and without pacing, on 64 and on about 200 machines.
Every 1.7 s, rank 0 drew one of three policies or no checkpoint. The loss is the progress that all nodes lack in that window, against the neighbouring windows, with its standard error.
Three runs of the small job had about 60 machines each, and one run of `--refine 5 --tiles 1024` had 186. Six machines never received the programs, so three of the four runs began late, and a time limit
ended them before their checksums.

| Policy | 60 machines: lost, ms | Until the acknowledgement, ms | Checkpoints | 186 machines: lost, ms | Until the acknowledgement, ms | Checkpoints |
| --- | --- | --- | --- | --- | --- | --- |
| One burst | 216 ± 32 | 690 | 30 | 240 ± 48 | 600 | 15 |
| 10 ms of idle time before each MiB | 164 ± 22 | 1,050 | 32 | 174 ± 69 | 970 | 6 |
| Before each third of a MiB | 205 ± 27 | 1,310 | 37 | 226 ± 66 | 1,360 | 12 |

The burst lowers the rate to 55% for 0.3 s. Pacing lowers it to 75% or 90% for longer, and the areas are nearly equal. The guess was that a machine with idle time is off the critical path. It is not:
the machines that set the pace are those whose host steals their core, and they are idle for much of the time too, since they wait for the round trips that they delay.
The loss follows the work, whenever that is done. A gain of 30 to 50 ms is within the noise, and the 0.36 s of added age would cancel it in a run with one failure.

What remains is less work on those machines, which needs fewer copies than I8 allows, or placement that leaves them without tiles.
