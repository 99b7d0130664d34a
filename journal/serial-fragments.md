# The blocking all-reduce on nodes of several workers

## Problem

`reprise-bench allreduce --phases 500 --tiles 32 --launch index` on 16 nodes of 2 workers took 1.2 to 1.4 times the time of 0.5.0 (edb8869d), and 1.45 to 1.64 when
we measured it again. The all-reduce of the MPI cases does not show it. This one needs a `wait` after each launch, tasks of almost no work, and a spinning thread on every CPU.

## Cause

d2904141 made workers spin for 20 ms instead of 200 µs, and stopped stealing from a worker that polls. Each round then hands one empty task to the second worker and
collects its result, which costs more than both tasks. And 32 spinning threads leave no CPU for the agents. Since cb171e2e, trials of compiled schedules add to that.

Time over 0.5.0's 8.3 µs on an idle virtual machine of 32 EPYC CPUs: the median of 8 rounds in random order, in runs of about 1 s with equal checksums.

| Variant | Ratio |
| --- | --- |
| Before | 1.64 |
| Always compiled | 1.49 |
| Never compiled | 1.44 |
| That, with spinning for 200 µs and stealing from a polling worker, as in 0.5.0 | 1.10 |
| Never compiled, and the issuing thread runs all tasks while the other worker sleeps | 0.81 |

## Design

The `SerialPolicy` recognizes a program that has waited for 32 fragments in a row, each with at most 2 µs of work as the issuing thread measures it. All tasks then enter that thread's queue.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| The other workers | They sleep for an eighth of their idle time, at most 1 ms, and then try to steal | A sleep without a timeout: a task that turns out to be long would delay all others. 0.5.0's spinning, which [costs `poisson` 30%](worker-schedules.md) |
| The threshold | 2 µs | 5 µs gave 0.97 against 0.95 |
| Compiled schedules | The selector still compares them, and keeps them for one node of 16 workers | |

## Gain

Microseconds for a round, in 10 or 11 rounds of runs under 1 s.

| Nodes x workers | 0.5.0 | Without | With | With, never compiled |
| --- | --- | --- | --- | --- |
| 16 x 2 | 7.2 (6.8-8.1) | 10.8 (9.6-16.3) | 6.8 (6.5-7.4) | 6.6 (6.2-7.0) |
| 4 x 4 | 4.9 (4.2-5.8) | 4.6 (3.6-5.7) | 4.2 (3.6-5.3) | 3.3 (3.0-3.7) |
| 1 x 16 | 7.9 (7.3-9.3) | 3.6 (3.0-4.5) | 3.7 (2.9-4.8) | 6.9 (5.7-8.4) |

In three alternating pairs of 10 to 12 s, 16 x 2 took **6.12 µs (5.84-6.18) against 7.09 (6.93-7.51), or 0.84.**
With all changes, on another machine, it took 6.49 (6.36-6.56) against 7.31 (7.17-7.42), or 0.89. The target of 1.0 is met.
On 4 x 4, the selector loses a part of the gain in these runs of 0.3 s. We did not time longer ones.
