# Where the time of the main job goes

## Questions for a run at full size

1. How long does each phase take for half of the machines, for 90% and for the last one, and what do they do meanwhile?
2. Why are the last ones last, and what does a bare exchange of the same frames reach on the same machines?
3. What gets worse with more tiles, with dependent reductions, and with all output sent to one machine?

For the second run, after the changes that followed the first table:

4. Did the checkpoint connections (8acb41b2) and the relays (d68d7e6e) remove the stalls?
5. What is the ratio to 0.5.0, in alternating runs on the same machines?
6. Does failure detection after 1.25 s declare healthy machines failed at this size?

## Method

**800 machines were not available, so these runs have 495 and 5 spares,** of one core each. The job is the full one, so a machine has 8.3 tiles instead of 5.1:
`coastal --refine 6 --tiles 4096 --steps 10000` with a snapshot every 1,000 steps, `--output-location local`, and one machine paused for 30 s at second 45.

An experimental commit, the second parent of the merge "Keep the experiment that accounts for each machine's time",
logs each node's events, and every 100 ms its CPU time in tasks and its waits. A wait counts as one for halos
if the oldest unfinished operation is a receive, and as one for a value if the node has no unfinished operation. A second process samples `/proc/stat`.
Shares are means over the machines. All machines start within 0.3 s. Traffic passes through tunnels that use the machines' cores, and processors differ by up to a factor of 2.

## First table: ea68f614

One run. **It had not exited at our time limit of 230 s, so it has no checksum.** Neither had 0.5.0, which was at step 9,700 after 221 s.

| | Seconds | How it is counted |
| --- | ---: | --- |
| The run | over 230 | |
| Limit with tasks alone | 53 | 2.64 s of CPU time for a step, divided evenly over 495 cores |
| Limit with tasks and frames | 74 | A machine's kernel and tunnel took another 2.1 ms of a step. It assumes equal machines and no latency |
| A bare exchange over sockets | 179 | 17.9 ms a round, with 6 peers and only 3.3 ms of work, measured 7 minutes later |

| Phase | Half; 90%; last, in s | Tasks | Runtime | Sending (1) | Disk | Stolen | Idle, waiting for | Why the last were last |
| --- | --- | ---: | ---: | ---: | ---: | ---: | --- | --- |
| Start of the program | 0.48; 0.50; 0.6 | | | | | | | |
| Set-up, to step 1 | 5.63; 5.65; 5.7 | 2% | 4% | 6% | 0.9% | 1% | 86%, values | More work: 32 planners for 0.9 s, and then node 0 alone for 1.8 s |
| To step 2,000 | 44.1; 44.3; 45.0 | 27% | 5% | 13% | 0.1% | 2% | 54%, halos | Slower machines. At the first snapshot one node worked alone for 3.2 s |
| The pause, to the restart | 47.6; 47.7; 48.3 | 2% | 7% | 9% | 0.2% | 1% | 81%, the paused machine | A fault: detection took 1.75 s. The spare was last, since it fetched its tiles |
| Repeated work | 66.1; 66.1; 66.1 | 22% | 4% | 12% | 0.1% | 1% | 60%, halos | The last acknowledged checkpoint was 14 s old. The snapshot stalled again |
| To step 10,000 | 205.7; 205.8; 207.1 | 31% | 5% | 12% | 0.0% | 3% | 50%, halos | Slower machines; the last five had the largest parts of the snapshot |
| Last checkpoint and exit | over 230 | 0% | 0% | 9% | 0.3% | 4% | 87%, node 0 | A fault of ours: node 0's upload |

(1) The kernel, the tunnel, the agent and the program's background threads. System calls of the issuing thread count as runtime.

The program's reductions keep all machines within 20 to 40 steps of each other, so no phase has a long tail: slow machines delay all others in each step instead.
A step took 17.5 ms on average. In a run of 2,000 steps with 7,200 tiles its median was 14 ms, and its slowest 1% took 79 ms or more.

### Why machines wait

In each second we took the machine that was least idle. It was idle for 11%, against the median machine's 48%. It had 0.9 times the median number of tasks, which took 1.1 times the
CPU time each, but **its host had taken its core for 34% of that second.** In 69% of the seconds that share was over 15%. 73 different machines were last in 123 s.

Such episodes last far longer than the bursts that [lending.md](lending.md) modelled. 4.9% of all machine-seconds had over 15%. After 1, 5, 10 and 80 s, the same machine still had
that much in 76, 56, 46 and 29% of the cases. Emptying the 12% of the machines that had over 5% in the last second would avoid 90% of them two seconds later.

## Second table: 3b36cba5

805 machines were refused again, so this is **495 and 5 spares**, but not the same ones as in the first table. Tasks took half the CPU time on them, and 0.5.0 kept
them 24 to 25% busy instead of 44%, so that is no gain of ours. Compare with 0.5.0 below, not with the first table.

The runs alternated in this order. Only 3b36cba5 had the logging commit. All four exited with status 0 on all machines.

| Run | Launch to exit, in s | Checksum | Lost to the pause, in s (detection; repeated work) | Steps/s after the recovery | After the last step, in s |
| --- | ---: | --- | --- | ---: | ---: |
| A: 3b36cba5 | 207.4 | e3e18f72c17b7032 | 8.9 (1.25; 6.4) | 53 | 3.0 |
| 0.5.0 | 232.1 | e3e18f72c17b7032 | 22.6 (1.75; 19.1) | 51 | under 12 |
| B: 3b36cba5 | 180.9 | e3e18f72c17b7032 | 5.5 (1.25; 2.6) | 62 | 2.2 |
| 0.5.0 | 275.9 | e3e18f72c17b7032 | 28.6 (1.75; 25.8) | 50 | over 35 |

The last two columns of 0.5.0 come from its progress lines, which are 10 s apart.

**The speed is 1.12 and 1.52 times that of 0.5.0, and 1.31 times by the sums. These are two pairs only,** and A and B differ by 15%. H1 asks for 2 and is missed.
The pause and the exit explain much of the gain. Two pairs do not establish a faster step.

| | A, in s | B, in s | How it is counted |
| --- | ---: | ---: | --- |
| The run | 207.4 | 180.9 | 4.5 and 4.1 times the limit with frames |
| Limit with tasks alone | 28 | 27 | 1.36 and 1.34 s of CPU time for a step, divided evenly over 495 cores |
| Limit with tasks and frames | 46 | 44 | A machine's kernel and tunnel took another 1.85 and 1.68 ms of a step. It assumes equal machines and no latency |

The bare exchange was not repeated. The times below omit the idle spares, except for the exit.

| Phase | Run | Half; 90%; last, in s | Tasks | Runtime | Sending (1) | Disk | Stolen | Idle, waiting for | Why the last were last |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | --- | --- |
| Start of the program | A | 0.48; 0.51; 0.9 | | | | | | | |
| | B | 0.47; 0.52; 0.6 | | | | | | | |
| Set-up, to step 1 | A | 8.06; 8.07; 8.2 | 1% | 3% | 6% | 0.6% | 2% | 87%, values | More work: the planners for 0.8 s, one of them 1.5 s late, and then node 0 alone for about 1.5 s |
| | B | 5.20; 5.22; 5.2 | 2% | 5% | 6% | 1.0% | 3% | 85%, values | The planners for 0.8 s |
| To step 2,000 | A | 44.9; 45.0; 45.8 | 15% | 4% | 11% | 0.1% | 4% | 65%, halos | More work: node 0 was last, and runs the snapshot's serial task |
| | B | 42.3; 42.8; 43.0 | 15% | 4% | 11% | 0.1% | 5% | 66%, halos | The same |
| The pause, to the restart | A | 47.1; 47.2; 47.7 | 3% | 3% | 9% | 0.1% | 2% | 83%, the paused machine | A fault: detection took 1.25 s. The last were not the spare |
| | B | 46.9; 47.0; 48.0 | 1% | 3% | 14% | 0.1% | 2% | 79%, the paused machine | The same |
| Repeated work | A | 54.1; 54.1; (2) | 11% | 6% | 9% | 0.2% | 3% | 71%, halos | The checkpoint was 4 s old, and the repeated steps had the epoch's first snapshot |
| | B | 51.2; 51.6; (2) | 5% | 6% | 5% | 0.3% | 3% | 81%, values | The checkpoint was 1.4 s old. We did not find why repeating took longer than that |
| To step 10,000 | A | 204.4; 204.6; 205.0 | 15% | 3% | 11% | 0.1% | 4% | 67%, halos | Waiting for others. Node 14, with 7.9 times the mean task count, was last |
| | B | 178.7; 178.8; 179.2 | 17% | 4% | 11% | 0.1% | 3% | 65%, halos | Waiting for others. Node 0 was last, at the snapshot |
| Last checkpoint and exit | A | 207.4; 207.5; 207.5 | 2% | 2% | 10% | 0.5% | 3% | 82%, values | No tail: the last snapshot, two checkpoints, and a migration that no step used |
| | B | 180.9; 181.0; 181.1 | 2% | 3% | 13% | 0.7% | 3% | 78%, values | The same, with two migrations |

(1) As in the first table. (2) The position is sampled only while a node has unfinished operations, so the last node's time is unknown.

A step took 18.9 and 16.1 ms on average after the recovery. Between two launches of a step, the program measured a median of 8.5 and 7.4 ms, and 219 and 237 ms or more
for the slowest 1%. That includes its wait for a reduction every 20 steps.

- **Checkpoints.** The 63 before the final ones were acknowledged after 0.6 to 2.5 s, with a median of 1.2 s in both runs. The final ones took at most 0.8 and 0.5 s.
  In both runs of 0.5.0, the acknowledged checkpoint stayed the same for 30 s or more at a time.
- **Snapshots.** The first of an epoch cost 1.4, 1.3, 1.2 and 0.6 s, and later ones 0.4 s in the median and at most 0.7 s. The cost is the task time that all machines
  lost around the snapshot, against the rest of the loop. Counted in that way, the first table's run has 4.1 and 3.0 s, and later 0.5 to 0.8 s.
- **False failures.** None. The only recoveries were those after our pauses, in 450 s of four runs with detection after 1.25 s. That is too short to exclude one in an hour.

### Why machines wait

Halving the tasks' CPU time did not shorten the step, which took 17.5 ms in the first table: the mean machine is now idle for two thirds of the loop instead of half.

The least idle machine of each second was idle for 16% in A and 22% in B, against the median machine's 67 and 65%. Its host had taken its core for 54 and 42% of that second,
and for over 15% in 94 and 92% of the seconds. It spent only 0.46 and 0.74 times the median machine's CPU time in tasks. 46 and 69 different machines were last, in 149 and 126 s.

**This does not prove that steal time sets the rate.** The largest steal time of a second, among machines with tasks, hardly predicts that second's progress: the correlation
is -0.20 in A and 0.05 in B. Even in the quarter of the seconds where it was lowest, some machine lost 36 to 40%, so the runs have no second without steal time to compare with.
The logs do not separate it from the tunnels' latency.

## Hard cases

The results are from the first table's machines, and the last column from the second table's.

| Case | Result | Cause | Now |
| --- | --- | --- | --- |
| 4 of 10 checkpoints | Three took over 20 s to the acknowledgement instead of 1 to 2, and the pause ended the fourth. 0.5.0 has it too | Node 0 kept 32 storage connections, and closed those of its own upload first | **Fixed by 8acb41b2:** none of 65 took over 2.5 s. The pause costs 14 and 23 s less than with 0.5.0, of which faster detection gives 0.5 s. The exit takes 2 to 3 s instead of over 24 |
| A task that reads and writes the tiles of all nodes: the snapshots' border nodes | 1.8 s in the set-up, and 3.2 s at the first snapshot of each epoch | One node accepted 494 connections at about 4 ms each | **Reduced by the relays of d68d7e6e:** the first snapshot of an epoch costs 0.6 to 1.4 s instead of 3.0 to 4.1, on faster processors. The set-up shows no clear gain: 5.0, 5.2, 5.4 and 8.1 s against 5.6 |
| The same task at later snapshots | About 1 s each | It runs for 0.6 s, in which its one-core node answers no halo and no reduction | Open: 0.4 s each on the faster processors |
| `--tiles 7200`, 2,000 steps | 52.8 steps/s in the loop | The same shares as with 4,096 tiles | Not repeated |
| `--solver implicit`, 50 steps | 2.1 steps/s, with 4% in tasks | Each dependent reduction waits for the slowest of 495 machines | Open: 2.0 steps/s in steps 41 to 80, with 4% in tasks, against 1.8 for 0.5.0 in its last 50 steps. One pair (3) |
| The default output location, 2,000 steps | 44 steps/s, and 18 s more after the loop | Node 0 was busy for all of it, and the others idle | Not repeated |

(3) **Its checksums could not be compared.** 3b36cba5 reached step 80 after 47.9 s, and our time limit of 50 s killed it during its final checkpoint, before it printed one.
0.5.0 had 60 s and exited after 53.9 s, with e7db3b748053d8fc. Both printed the same volume (10 digits) and energy (5 digits) for step 80.

## What stands in the way

The rows add up to the runs. Those of the loop are the mean machine's shares of its 187 and 168 s, without the time lost to the pause.

| Cause | A, in s | B, in s | Measurement |
| --- | ---: | ---: | --- |
| Idle in the loop, mostly waiting for halos | 126 | 110 | 65 to 67% idle. About 85% of the waiting is for halos. On the first table's machines, a bare exchange over sockets took as long as a step |
| Tasks (part of the limit) | 28 | 27 | Their CPU time |
| Kernel and tunnel (part of the limit) | 18 | 17 | 10% of the loop: busy time outside the program and its agent |
| Runtime, background threads and agent | 8 | 8 | 4 to 5% of the loop |
| The pause | 8.9 | 5.5 | Detection 1.25 s, new epoch and start 1.3 and 1.6 s, repeated work 6.4 and 2.6 s |
| Steal time of the mean machine | 8 | 6 | 3 to 4% of the loop |
| Set-up | 8.1 | 5.2 | 85 to 87% idle. The planners compute for 0.8 s; most of the rest is not attributed |
| After the last step | 3.0 | 2.2 | The last snapshot, two checkpoints in sequence, and 0.5 to 0.6 s from the end of the program to the exit |

Three known causes lie within the loop's rows:

- **Machines whose host takes their core** are the probable cause of most of the idle time, with the reservation above. A balancer that used steal time did not pay:
  1.02 times the speed on 64 machines and 0.91 on 140 ([balancing-machines-with-bursts.md](balancing-machines-with-bursts.md)).
- **Snapshots** cost 3.9 and 4.0 s. Their serial task, of up to 0.6 s, stalls a one-core node. Running it on a second thread was rejected, since a program with one worker may not be thread-safe.
- **Checkpoints** cost 2.9 and 2.6 s, counted like the snapshots, from each start to its acknowledgement.

The 116 and 115 migrations moved 23 and 22 GB, but the machines ran no fewer tasks during them than in the rest of the loop.

The loop's idle time is 61% of each run. Removing the set-up, the pause, the exit, the snapshots and the checkpoints entirely would leave 181 and 161 s, still 3.9 and 3.7 times the limit.
