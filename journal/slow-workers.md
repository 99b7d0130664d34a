# Slow workers

This is the restart-based policy of 0.2.0. fast-recovery.md describes its replacement.

## Problem

Every step of the main job has halo rounds and a global reduction, so the slowest machine sets the rate. On 805 one-core
VMs, one machine had 3.05 times the mean busy time, and the run did 14.6 steps/s; with that machine as a spare it did
33.0 (latency-scheduling.md). On 196 VMs the busiest had 1.88 times the mean, and the next ones 1.26, 1.25, 1.24 and 1.21.
The runs had idle spares. docs/fault-tolerance.md has the resulting rules; this entry has the reasons.

## The signal

| Option | Verdict |
| --- | --- |
| Wall time inside operations | Rejected. The critical path on the slow machine of the 805 was mostly issuing, which this omits |
| Wall time minus idle time | Chosen. The executor already reads the clock around each batch and each sleep. It costs one more read when the issuing thread starts to block, and two when another worker runs out of work |
| CPU time against wall time | Not built. It would recognize a competing process, but not a busy sibling thread or a slow memory bus on a VM's host, and the cause on the VMs is unknown |
| A calibration loop in the agent | Not built. It interrupts a one-core node, and measures another workload than the program's |

All nodes advance at the same rate, so their busy shares of wall time are proportional to their busy times in a step. The
fall of the highest share is then also the estimate of the gain.

The program reports every 5 s, and the periods of different nodes are not aligned: rank 0 hears of its own at once, and of
a leaf's up to four heartbeats later. At the start of a busy phase of the program, the node with the newest data would
look slow. So a candidate counts with the lower of its last two periods, and the median is taken over the higher. A period
also lasts until a task has been launched, so that one long serial task does not fill two.

A subtree sends a histogram in whole percent and its 16 busiest ranks, with the heartbeat that it sends anyway.

## More work or a slower machine

The task count tells a rank with more tiles from a slow one. Longer tasks cannot be told from a slower machine without
running them elsewhere, so the replacement is the experiment: if the ratio follows the rank, it becomes that rank's
expected value. A wet region usually has more equally busy ranks than there are spares, so it promises no gain and is not
tried at all.

The first version kept the lower of the ratios before and after. In 1 of 1,500 simulated schedules, a hot tile read 3.8
in the first two periods and 5.8 later, so it looked 1.5 times slower than expected and moved a second time. Keeping the
later ratio would instead never undo a move to a worse machine. The run's rate now decides between the two.

## The cost of a restart

The remaining run time is unknown. A restart is due when the time lost so far equals its cost, which is within a factor
of two of the best decision with hindsight. That alone would allow a useless fast-forward of any length, hence the budget
of 10 s plus 5% of the run time. The fast-forward is estimated as the least time that any node has spent outside the
executor's loop, without the share of tasks that registered loop state skips.

A wrong guess: the first estimate included twice the time from the start of a checkpoint to its acknowledgement. In the
simulator it reached 29 s, and 11 of 200 schedules replaced nothing in time. A checkpoint
starts where issuing has got to, and the tasks in flight before it are not redone. Only the time from the end of the
snapshot counts now. The simulated workload of this schedule also got steps a quarter as long, because its window of
operations lasted longer than a period.

Rank 0 is not replaced. Under `reprise node` it prints standard output and holds the output files, and a speed
optimization should not spread those over two machines. On 800 nodes that forgoes one case in 800; on 4, one in 4.

## Results

`tests/faults/measure_slow_worker.sh on|off NODES THREADS BUSY_COUNT --steps 2400` on an otherwise idle 32-core AMD EPYC
VM, over TCP, with one spare. Two busy loops compete for each core of node 2. Three alternating runs of each, with the
two shapes at the same time on separate cores. The checksums with and without replacement were equal.

| Nodes x threads | Mode | Replaced after | Ratio | Steps/s of the last epoch | Total seconds |
| --- | --- | ---: | ---: | ---: | ---: |
| 16 x 1 | off | | | 54.5, 55.9, 56.2 | 44.2, 43.0, 42.8 |
| 16 x 1 | on | 12 s | 3.4, 3.4, 3.3 | 160.6, 161.2, 166.0 | 23.1, 22.8, 22.4 |
| 16 x 1, no busy loop | on | never | | 160.6, 164.5, 166.4 | 15.0, 14.6, 14.5 |
| 3 x 3 | off | | | 39.1, 38.4, 41.7 | 61.5, 62.5, 57.7 |
| 3 x 3 | on | 11 to 12 s | 2.7, 2.4, 2.7 | 182.8, 182.7, 183.1 | 22.7, 22.2, 22.6 |
| 3 x 3, no busy loop, 2,800 steps | on | never | | 182.5, 184.9, 185.6 | 15.4, 15.2, 15.1 |

Single local runs of `dunmere` with `--replace-slow-workers on`, on a machine with a load average of about 70:

| Run | Outcome |
| --- | --- |
| 100 nodes with sleeping tasks; an analysis delay of 2 ms a task on node 90, three levels below the root | Replaced after 17 s, and no further restart in 60 s |
| 16 nodes and 2 spares on 2 cores | No restart in 90 s |
| 8 nodes with sleeping tasks and `--hot-tile-percent 12.5` | One restart after 18 s, at a ratio of 1.6, and none in the next 72 s |

## The policy is deleted

A handover stopped 800 machines for 4.7 s and discarded every recording, and the slow machines change within seconds. Runs
with one were the slowest of their series. The balancer is now the only answer to a slow machine; e075c02 has the policy.

Its cost rule remains for a returning node: 0.5 s plus 5 ms for each worker, which gives 4.5 s at 800. The remaining run time
is unknown, so the node is taken back once its absence has cost that much, which loses at most twice the optimum. Below 1% of
the capacity it is never taken back: a step ends with its slowest node, and one node more in 100 does not change which that is.
