# Figures of 0.6.0 beside 0.5.0

## Questions for 64 machines

The balancer's load windows, the checkpoint interval, the patterns of reductions and the membership have all changed, and none was timed with the others.
Local runs cannot show their sum, since the cost of a frame and the slow machines exist only on separate machines.

1. Is the small job's rate (H2) or its implicit solver (H4) better or worse than the release's?
2. The interval may now be 50 times the cost of a checkpoint. Does a paused machine (R2) now cost more?

## First comparison

64 machines and 2 spares, 56644869 alternating with 0.5.0. All checksums agreed.

| | 0.5.0 | New | Ratio of medians |
| --- | --- | --- | --- |
| H2, steps/s in the loop | 156, 168, 138 | 124, 165, 132 | 0.85 |
| H4, steps/s in the loop | 5.85, 5.49, 5.64 | 7.18, 7.30, 6.19 | 1.27 |
| 5,000 steps with one paused machine, s from launch to exit | 46.5, 45.2, 53.4 | 48.3, 47.4, 46.3 | 1.02 |
| R2 in those runs, s as `--report` gives it | 8.0, 7.0, 3.8 | 8.4, 8.1, 3.8 | 1.16 |
| Of that, the program's start | 0.31, 0.29, 0.20 | 0.57, 0.46, 0.60 | 2.0 |

The new build was slower in five of six explicit pairs. **Question for a second cluster:** is that noise, or the balancer's corrected load windows (a4bcead0)?

## Second comparison

`--steps 2200` on another 64 machines, in rotating order, as steps/s in the loop. These machines were slower, and the time limit ended the series after 14 of 18 runs.

| Build | Runs | Median |
| --- | --- | --- |
| 0.5.0 | 91, 80, 72, 89 | 84 |
| New | 82, 78, 89, 87, 89 | 87 |
| New without a4bcead0 | 93, 105, 110, 92, 108 | 105 |

Every run without the correction beat every run with it, so it is reverted, and load windows again lose their task times in `coastal`. The cause was not
profiled. Our guess is that the balancer's constants were tuned to those lost samples, and that with all of them it chases bursts that end before a move pays.
Restore the commit together with a new tuning. Whether the new build is really 1.25 times the release is open: nothing in it aims at the explicit step on one core.

The longer start in a recovery, 0.5 against 0.3 s, is unexplained.

## Figures to keep, on one quiet machine

a21e0845 alternating with 0.5.0 on 16 of 32 EPYC cores, three runs each. The first three last 1 to 3 s, which is less than the targets ask for.

| | 0.5.0 | New |
| --- | --- | --- |
| A blocking all-reduce on 16 nodes, µs | 5.96, 5.31, 6.04 | 5.87, 5.87, 6.24 |
| A round of halos on 16 nodes, µs | 1.82, 1.53, 2.19 | 2.70, 2.05, 2.20 |
| A replayed empty task, ns | 60.5, 60.3, 62.6 | 62.8, 61.3, 64.5 |
| Large `ocean` on 16 workers with splittable kernels and `--scale 0.7`, rate over MPI's | 2.40, 2.18, 2.42 | 2.50, 2.52, 2.63 |

The halos and the empty task were slower in each pair, and their medians lie just above the release's range. Neither was profiled.

## The cost of `--check-finite`

`coastal --refine 4 --tiles 328` on one node of 16 workers, in three alternating pairs of 7 to 14 s on an idle but noisy machine, as steps/s.

| | Without | With | Added time |
| --- | --- | --- | --- |
| Explicit | 95.7, 99.9, 109.6 | 86.5, 96.6, 98.4 | 11%, 3%, 11% |
| Implicit | 17.1, 16.4, 12.5 | 13.7, 8.4, 7.8 | 25%, 95%, 61% |

The goal is 10%. The check's share of the samples had suggested 12 to 14% for the implicit solver, but the check also turned off compiled schedules and took a lock.
After [the fixes](lab-installation.md#the-finite-check), at c0cce642, six pairs of 100 and 600 steps in alternating order gave equal checksums:

| | Without | With | Added time | Mean |
| --- | --- | --- | --- | --- |
| Explicit | 94.2, 100.1, 95.1, 104.1, 98.6, 106.3 | 82.8, 92.1, 100.5, 90.3, 102.7, 95.9 | 14%, 9%, -5%, 15%, -4%, 11% | 7% |
| Implicit | 15.3, 15.2, 17.3, 16.4, 18.1, 18.6 | 15.6, 14.1, 17.0, 15.4, 16.3, 16.5 | -2%, 8%, 2%, 6%, 11%, 12% | 6% |

The means meet the goal, with a standard error of 4 and 2 points. The first two fixes were not timed by themselves.
