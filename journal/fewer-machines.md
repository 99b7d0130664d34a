# Fewer machines for a run that waits for reductions

## Problem

The implicit solver is in tasks for 4 to 5% of the time on 64 one-core machines, and [bare sockets are no faster](critical-path-of-a-step.md). Each of its 9 reductions
waits for the slowest machine, and the balancer empties only those whose tasks are slow.

## Forced selections

An experimental build moved all tiles to k machines after 1.5 s of the loop. It ranked them by the round trip times of their frames, with or without the balancer's
slowness. The small job, steps/s in the loop, in rotating order; each row of a table ran on the same machines, and the checksums agreed. Each figure is one run.

| Implicit, 100 steps, 64 machines | Pattern | Steps/s | Launch to exit, s |
| --- | --- | --- | --- |
| All | Groups of 8 | 5.8, 4.6 | 22, 26 |
| The first 15 of the host list | All exchange | 4.8, 3.8 | 27, 31 |
| The best 8 by round trips | All exchange | 4.8, 4.5 | 26, 29 |
| The best 15 by round trips | All exchange | 6.4, 6.6 | 21, 21 |
| The first selector, which kept a fifth by round trips | All exchange | 6.0 | 21 |
| The best 15 by both | Node 0 is the only root | 8.3, 7.7 | 17, 18 |
| **The best 24 by both** | Node 0 is the only root | **8.7, 8.9** | 17, 15 |

| Machines that have tiles | Explicit, 64 of one core | Explicit, 8 of 8 cores | Implicit, 8 of 8 cores |
| --- | --- | --- | --- |
| All, 0.5.0 | | 112, 62 | 8.1 |
| All | 102, 81 | 142, 77 | 11.3 |
| 48 of 64; 5 of 8 | 92, 86 | 169 | |
| Half | 86, 81 | | 16.3 |
| 22 of 64; 2 of 8 | 75, 64 | | 12.8 |

The machines of 8 cores slowed by half during the series. There, the implicit runs with 4 and 2 machines took 21 and 32 s from launch to exit, against 13 with all, because the
migration and the last checkpoint pass through fewer links. So a run of 100 steps lost, although its loop gained.

## Wrong guesses

- **That 15 machines in one exchange would give 2 times.** They gave 1.25. The pattern and the ranking changed together in the next row, so their gains are not separated. One root
  handles 23 frames in less time than each of 15 machines handles 30, and node 0 mostly had no tiles then.
- **That the explicit step would gain too.** A model with fixed bad machines gave 49% for the best 48. The real ones change within seconds: of the best 24 in one run, 12 were among the best
  24 about 150 s later, where chance gives 9. Halos also absorb a short stall, and a reduction does not.
- **That fewer machines help by their count.** The first 15 were slower than all 64.

## Choice

`NodeSelector` acts only in a run with critical reductions, so the main job never pays for a trial. It keeps at least 3 machines in 8, ranks by both measures, and undoes a trial that
gains less than 10%. With a high latency, node 0 is the only root for 9 to 32 nodes.

It shows the balancer only the selected nodes, and starts a new one at each change. A term in the cost model was the alternative, but the wait is a maximum over the nodes, which no move of one tile lowers.
The kernel's round trip time needs no timestamps, but its minimum hides the stalls, and its mean includes delayed acknowledgements.

The final selector starts from blocks instead of a new partition. It cannot time the machines without tiles, so when half of
the gain is lost, it returns to all of them and selects again. That rule has run only on synthetic windows.

## Result

3b36cba5 alternating with 0.5.0, in steps/s in the loop, with equal checksums. The time limit ended the first series after 7 runs.

| Implicit, 100 steps | 0.5.0 | New | Ratio of medians | Launch to exit, s: 0.5.0; new |
| --- | --- | --- | --- | --- |
| 64 machines of one core | 3.8, 5.2, 3.9 | 6.5, 5.2, 6.7, 7.9 | 1.7 | 31, 24, 32; 22, 24, 19, 18 |
| 8 of 8 cores | 8.0, 8.8, 12.1 | 9.7, 15.4, 10.7 | 1.2 | 15, 16, 12; 14, 12, 12 |

**H4 is missed.** Before the selector, these ratios were [1.27](figures-of-0.6.0.md) and [1.2](reduction-patterns.md). On 8 machines, two of the three trials were undone, and their migrations lie in
the measured steps. The two slowest new runs on 64 machines also moved most tiles again at the end of the trial, which their logs do not identify as an undo or a further trial. A rate over 1.2 s is a noisy baseline, so a longer one is the next attempt.
