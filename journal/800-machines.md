# `coastal` on 800 machines

Two clusters of 805 one-core machines ran `coastal --refine 6 --tiles 4096 --steps 3100` with `--output-location local`. On the
first, the build changed between runs as faults were fixed. The second ran only 38e9dd7. Every finished run had the checksum
ab561077. The sequential run at this size was not completed.

## From launch to exit (H1: target 45 steps/s, 9.3 in 0.2.0)

One machine was paused for 30 s in each run. 0.2.0 delivered all files to node 0, so only the default location compares with it.

| Second cluster | Seconds | Steps/s | Time lost to the pause |
| --- | --- | --- | --- |
| One migration | 64.4 | 48.2 | 6.2 s |
| Three migrations | 63.3 | 48.9 | 5.1 s |
| Five migrations and a handover to spares | 69.0 | 44.95 | 4.6 s |
| Default location: node 0 receives 6.1 GiB at about 30 MB/s | 220.4 | 14.1 | 3.2 s |

| First cluster | Seconds | Steps/s |
| --- | --- | --- |
| Before reductions' holds were capped | 76.8 | 40.4 |
| One migration and no handover | 62.3 | 49.8 |
| Another run | 74.4 | 41.7 |
| A second machine was really lost | 82.5 | 37.6 |
| Before 7c007d1, after a handover | 101 | 30.7 |
| The same | Ended at a limit of 110 s | |
| Static placement and no replacement; a false failure cost 21 s | 98 | 31.6 |

After a handover, node 0 verified every earlier output pack, one at a time, which 7c007d1 fixed. Four later runs took
89 to 99 s, of which 30 s was the wait for the lost machine at the start.

## Other figures, from the first cluster

| | Result | Target |
| --- | --- | --- |
| H2 | 62.9 and 66.1 steps/s, against 25.6 for 0.2.0 over 600 steps. Static and without checkpoints: 54 to 56 | 2 times |
| H3, 64 machines, 3 alternating runs | 40.0 (30.9-40.4) against 30.9 (30.9-32.4). The slowest had a handover to spares, and one step of 7 s | 2 times: missed |
| H4 | p99 128 to 251 ms, maximum 0.3 to 2.1 s, median 0 to 8 ms: steps end in bursts | 2.5 and 5 times: missed |
| H5 | About 7 to 10 s, read from progress lines; 83 to 190 MB with fields | 8 s; 64 MB: missed |
| H6 | 64.5 / 66.1 = 0.98, one pair | 0.95 |
| M7 | 33.1 steps/s against 37.9; the balancer moved 181 tiles | 1.0: missed |
| R5 | 7.2 s | 5 s: missed |
| R6 | 3.7, 3.8, 3.9, 5.3, 8.1 and 11.7 s, as reported by the runs | 8 s: missed twice |

## The bound

The median node spends 20% of its time in tasks, and the busiest 50 to 60%. The busiest changes from window to window, since
the machines change speed. With 5 tiles on a node, its tasks alone would allow 110 to 130 steps/s. The program is blocked
on the time-step reduction for 37% of a run.

Runs with a handover to spares were the slowest of their series, on 64 machines and on 800. Whether a handover pays in a longer
run was not measured.

## Changes that this scale led to

- Idle nodes held a reduction's frame for a later one to join it, at each level of the tree. The hold is now at most 10 ms.
- Data connections use Reno instead of the machines' BBR: 84.5 and 85.5 steps/s against 74.0 and
  81.3 on 64 machines, and 56.2 against 53.9 on 800.

## 0.4.0

### Why 800 machines are slower than 64

Each node logged its time every 100 ms. A step costs the mean node about the same on 64, 200 and 800 machines: 2.0, 2.5 and 2.4 ms in
tasks, and on 64 about 2 ms for messages, most of it outside the process. With static placement and no checkpoints they ran 110 to 130,
77 and 64.5 steps/s. No cost of the runtime grows that much; more machines hold slower ones, and more stalls.

- On 64 machines, the two slowest held 47 to 66% of the critical path, and messages in flight 16 to 22%.
- [The new balancer](balancer.md) raised 800 machines from 64.5 to 90.8 steps/s, with a plateau near 110.
- Below that plateau are stalls of 0.2 to 0.3 s every few seconds. The guess was TCP's retransmission timeout, but a minimum of 20 ms changed
  nothing (76.5 against 77.7 on 200), and nearly all retransmissions were spurious. [Later analysis](first-partition.md) found migrations and steal time.
- Huge pages for the heap did not lower the tasks' CPU time.

### The series of 8ad35ea

One set of 805 machines, alternating, 10,000 steps with `local` output and a pause of 30 s. All six had the checksum e3e18f72c17b7032.

| | Seconds | Steps/s | Lost to the pause | p99 |
| --- | --- | --- | --- | --- |
| 8ad35ea | 131.8, 125.1, 118.4 | 75.9, 79.9, 84.5 | 4.8, 9.4, 8.8 s | 77, 88, 91 ms |
| 0.3.0 | 149.7, 154.8, 153.7 | 66.8, 64.6, 65.1 | 4.3, 8.0, 5.2 s | 155, 215, 190 ms |

H1 is missed: 79.9 against 100. The loop alone gives 103 without checkpoints and 90 with them, so checkpoints still cost 13% here (one
pair), and 6% on 64 machines (two pairs). The pause and the start take another 13 s. The next steps are replicas that avoid slow
machines, and a smaller loss from each checkpoint.

| 64 machines, steps/s | 0.3.0 | 8ad35ea |
| --- | --- | --- |
| The small job (H2) | 90.6, 90.2, 98.3, 88.8, 86.8 | 111.1, 110.7, 117.4, 117.4, 119.8 |
| `coastal` of 0.2.0 (H3) | 61.5, 61.3, 67.5 | 78.6, 77.4, 78.6 |
| `dunmere`, one tile each | 36.3, 40.5, 39.6 | 42.4, 42.5, 41.9; hand-tuned 47.0, 43.4, 46.8 |
| The storm | 6.0, 6.9, 6.8 | 6.9, 7.0 |
| The small job, static against default placement | | 97.8, 93.4, 97.8 against 102.2, 111.5 |

A run of 200,000 steps on 64 machines at 99c2432 kept 124 to 132 steps/s in each sixth. The programs' memory stayed level, and the agents'
grew from 22 to 85 MB, or to 163 on the coordinator. 19f54ce removed that growth locally; the run was not repeated.

### The series of b2b7ce6

Another 805 machines, with the same command and pause. All six runs had the checksum e3e18f72c17b7032. 0.3.0 was slower on this set, so the ratio rose
from 1.23 to 1.41 while the rate hardly changed. 8ad35ea was not run here, so that is no direct measure of the changes in between.

| | Seconds | Steps/s | Lost to the pause | p99 |
| --- | --- | --- | --- | --- |
| b2b7ce6 | 121.3, 124.9, 122.8 | 82.4, 80.1, 81.4 | 8.5, 9.2, 9.1 s | 57, 60, 67 ms |
| 0.3.0 | 178.6, 173.3, 164.5 | 56.0, 57.7, 60.8 | 7.3, 6.4, 3.5 s | 277, 312, 145 ms |
| b2b7ce6 with `--tiles 7200`, which has no reference checksum | 113.3 | 88.3 | 4.5 s | 55 ms |

H1 is missed. Of 123 s, the loop takes 97 at its rate without checkpoints (103.4 steps/s), checkpoints 8 (95.1; one pair), the pause 9, start-up and exit 4,
and output and the rest 5. [The loop's bound](first-partition.md#what-bounds-the-step) is 115 to 120. Without output, the slowest step was 30 times the mean.

H6 is missed too. Node 0 received about 55 MB/s during the loop and 90 after it, against 175 or more in samples on 32 machines. The run reached its limit of
240 s with under 1 GB of 16 left. It was not profiled at this size.

| 64 machines, steps/s | 0.3.0 | b871f01 |
| --- | --- | --- |
| The small job (H2); e575dee ran 128.2, 128.7, 127.7 | 94.6, 110.8, 88.6 | 133.5, 130.0, 119.5 |
| `coastal` of 0.2.0 (H3) | 70.9, 71.6, 69.1 | 98.2, 96.0, 93.2 |
| 8,000 steps with and without checkpoints (R8) | | 144.5, 113.8, 117.7 and 120.9, 127.9, 123.5 |
| The storm (P2); cyclic and hand-tuned ran 8.0, 8.4, 7.9 | 7.9, 7.4, 7.6 | 7.7, 7.6, 7.9 |
| `dunmere`, one tile each (M7); hand-tuned ran 49.4, 41.4, 42.6 | 43.9, 33.7, 34.5 | 46.4, 39.9, 40.8 |
| The same, implicit; hand-tuned ran 13.0, 10.0, 10.3 | 11.0, 7.1, 8.0 | 12.5, 8.8, 9.3 |

200,000 steps at b871f01 ran at 130 steps/s through four pauses and two machines that were really lost. Those cost 4.6 to 10.1 s, before the interval had its
limit of 6.4 s. On the six sampled machines the agents stayed at 18 to 29 MB, and the programs showed no trend. Their run directories grew from about 110 to 280 MB, as
expected from the copies of 40 snapshots, which stay until the run succeeds. The checksum, 9ae87ef0022098f0, has no reference.
