# The main job on machines of 8 cores

**S1 and S2 are missed: both are at 1.2 times 0.7.0,** where 2 and 4 were asked. The cause of the waits is steal time on a fifth to a half of the machines, and not the runtime's coordination.
All runs are on virtual machines whose traffic passes through tunnels, with round trips of 2 to 3 ms. Each cluster had other hosts, so only figures of one cluster compare.

## Questions

Each was written down before its cluster started, apart from the repeats of 3 and 7. 25 machines have the main job's load on each core with `--refine 5 --tiles 1024`.

1. On 25 machines, what does a bare program with the real tile graph need for a step of each solver? What do spinning, a later need of the halos, and the patterns of the reduction change?
2. Which of the runtime's choices explain the difference: spinning workers, a spinning issuing thread, tasks on that thread, held frames?
3. What does the runtime gain by leaving the machines with steal time empty, and what do its replacements cost?
4. What does the bare program need on 100 machines, which have four times as many episodes of steal time?
5. Where does the runtime's time go there? Do replacements keep up, and do the empty machines still delay reductions and checkpoints?
6. What are the ratios to 0.7.0 in three alternating pairs? Decided beforehand: the new build runs first, machine 23 is paused at second 35, and every run is reported.
7. Has the small job become slower on 64 machines of one core, or on 8 of 8 cores?

ff960340 has the experimental build, which switches variants by the wall clock and logs waits every 100 ms. It is not in the code.

## The limit

`tile-exchange` ran the variants in random order within one run. Milliseconds for a step, as means of 8 phases on 25 machines and of 3 on 100. A wet tile took 370 and 700 µs.

| Explicit step | 25 machines | 100 machines |
| --- | ---: | ---: |
| Threads sleep | 16.0 | 29.9 |
| 8 threads spin | 15.0 | 28.4 |
| 4 workers | 13.6 | |
| Halos are needed two steps later | 10.3 | 20.8 |
| The same with 1.7 times the work, as for a redundant ring of tiles | 12.3 | 22.7 |
| Three steps later, with 2.6 times the work | 12.4 | 24.1 |
| No halos; no work | 5.4; 8.7 | |
| **The machines with the least steal time in the last second:** 64 to 70% of them | **5.8** | 18.7 |
| 40 to 45% of them | **5.8** | **12.7** |
| Reprise on all of them, a minute later | 18 to 20 | |

| One iteration of the solver; 6 and 4 phases | 25 machines | 100 machines |
| --- | ---: | ---: |
| Groups of √nodes, 3 hops | 36.5 | 49.9 |
| The same, spinning | 41.7 | |
| One root, 2 hops | 32.6 | 36.4 |
| Radix √nodes, 2 hops | 31.5 | 48.8 |
| No halos; no halos and no work | 33.2; 15.7 | |
| The best half: groups; one root | 9.6 with one root | 16.7; 11.6 |

So Reprise was within a quarter of the bare program, and a choice of machines is worth 2.4 to 4 times while it is fresh. The first attempt at these runs printed nothing, since its time limit assumed steps of 5 ms.

**Redundant tasks were not built.** They gain 1.30 and 1.32 over sleeping threads and 1.22 and 1.25 over spinning ones, which is at the threshold. The choice of machines gains twice as much, and uses the same idle cores.

**The limit with tasks alone is 30 s, not 17.** A step's tasks took 2.3 to 3.1 s of elapsed worker time with all 8 cores busy, and 1.7 s on one cluster. The 1.35 s were measured on machines of one core.

### Where the waits are

Shares of the loop on 25 machines, as means over the machines, from the state of each node's oldest operation.

| | Workers in tasks | Oldest operation is a halo | A value | A running task | Tasks are queued | Steal time (worst machine) |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Before: all machines, 55 steps/s | 17% | 78% | 0% | 5% | 18% | 10% (61%) |
| After, on another cluster: 19 machines, 158 steps/s | 33% of all 25 | 53% | 1% | 4% | 42% | 3% (14%) |

The machines with steal time waited least for halos, and had tasks queued for 40 to 45% of the time against 25 to 30%. They kept about as much task time as the others under the balancer.
Episodes lasted from 10 s to the whole run, and some machines never had one. A new one began about every 200 s on each machine.

## Scheduling variants

Steps/s, or the share of time in tasks where the logged positions were unusable. The standard errors are 6 to 8%.

| Variant over the unchanged runtime | Explicit, five clusters | Implicit, medians of three clusters |
| --- | --- | --- |
| Workers never spin | 1.22 | |
| They spin for 100 µs | 1.28, 1.11, 0.92 | 0.85 |
| Frames are held for their whole round | 1.07, 0.98, 0.89 | 1.01 |
| Both | 1.01, 1.02, 1.00, 0.87 | 1.28, 1.35, 1.3 |
| No thread spins, and frames are held | 1.25, 1.11, 0.98, 1.00, 0.83 | 1.32, 1.35, 1.3 |
| No thread spins, and no frame is held | 1.10 | |
| The issuing thread runs no tasks, and no worker spins | 1.06 | |
| 4 awake workers | 1.08, 0.59 | 0.99 |

The main suspect, 8 spinning workers, is not the cause: the explicit step has no consistent gain. The solver has one, so the short spin and the hold apply only while critical reductions cross a very slow network.
Its figures rest on 6 to 180 samples of 100 ms, some of them during migrations.

## The choice of machines

`StealPolicy` predicts a run's time as (work / nodes + wait) / (1 - highest steal share). That fits the three first clusters within a third. It keeps a reserve of 12%, and hands the tiles of a machine whose steal time lasts to an empty one.

| Attempt | Result |
| --- | --- |
| Keep 80% of the machines with a share below 0.15 | Chose 14 of 24, which were then in tasks for 90% of the time. 98 steps/s with a pause, against 78 for 2,000 steps of 0.7.0 without one |
| Trust the steal time of an empty machine | Wrong: one showed 0 to 1%, and 23% as soon as it had tiles. Runs went back to all machines and selected again. The share under load is now remembered |
| Replace at a difference of 0.15 | A replacement stalls the run for 1 to 5 s, since 150 to 230 MB leave a slow machine at 50 to 90 MB/s. Migrations and checkpoints also raise the share, which caused further replacements. Now 0.25, and the window of a migration is ignored |
| Let the balancer partition again | 2.5 s for no visible gain. It no longer does so at a high latency |
| Snapshots | Their nodes have 4,097 tiles, which stayed on all machines, and cost 1.2 to 1.5 s each. A new tile count now follows the largest one. Not timed by itself |
| Omit an empty node 0 from reductions | Wrong, and found by reading: a launch that reads a one-tile field has all its values there. It is a leaf that contributes |
| Empty nodes as leaves, and an extra collective for a wait, on all networks | The solver on 64 one-core machines fell to 9.2 (9.1-9.4) steps/s, against 9.7 (9.7-11.1) without and 10.4 (8.5-11.5) for 0.7.0. Now only where frames are cheap |
| The steal policy instead of a trial of fewer nodes, on those machines | 8.4 (7.7-8.5) against 10.2 (10.0-11.5). With trials again, 9.3 (9.1-9.6) against 11.2 (10.8-11.4), before the previous row's change |

On 100 machines, half of which had steal time, the second version ran at 80 to 90 steps/s between its migrations and at 54 with them. The bare program on all of them ran at 33.
The gains of the one root, of the leaves and of the balancer's [own changes](balancing-a-latency-bound-run.md) were not measured separately in the runtime.

## Three pairs at full size

348dc22a against 889bf861, on 100 machines and 2 spares. Every run exited with 0 on all machines. The checksums were e3e18f72c17b7032 and, for the solver, 90fab5b076c2b933.
Later commits change the pattern only for machines of one core or a lower latency. A step's median and slowest 1% are those between two launches on node 0.

| S1, in this order | Launch to exit, s | Steps/s | Machines with tiles | Lost to the pause; repeated work, s | Median step; slowest 1%, ms |
| --- | ---: | ---: | ---: | --- | --- |
| New | 150.2 | 66.6 | 54 | 18.9; 15.7 | 8.1; 100 |
| 0.7.0 | 210.7 | 47.5 | 97 | 18.3; 16.4 | 14.6; 75 |
| New | 151.5 | 66.0 | 46 | 12.7; 10.9 | 8.7; 123 |
| 0.7.0 | 180.8 | 55.3 | 98 | 6.2; 3.9 | 12.9; 77 |
| New | 115.2 | 86.8 | 64 | 13.7; 11.6 | 6.3; 92 |
| 0.7.0 | 123.8 | 80.8 | 99 | 4.2; 2.3 | 7.4; 112 |

The ratios are **1.40, 1.19 and 1.07.** The machines with tiles are those with over 30% of user time. The second pair, by phase, from `/proc/stat`:

| Phase | 0.7.0: seconds | User | Kernel | Stolen (worst) | Idle | New: seconds | User | Kernel | Stolen (worst) | Idle |
| --- | --- | ---: | ---: | --- | ---: | --- | ---: | ---: | --- | ---: |
| Set-up and 230 to 250 steps | 0-10 | 44% | 10% | 7% (47%) | 38% | 0-10 | 22% | 8% | 6% (37%) | 63% |
| Loop | 10-35 | 66% | 13% | 8% (47%) | 13% | 10-35 | 36% | 8% | 4% (20%) | 52% |
| The pause and repeated work | 35-41 | 51% | 11% | 6% (33%) | 32% | 35-48 | 31% | 8% | 4% (22%) | 58% |
| Loop | 41-178 | 70% | 14% | 7% (42%) | 10% | 48-149 | 34% | 7% | 4% (13%) | 54% |
| Last checkpoints and exit | 178-181 | 2% | 3% | 2% (24%) | 92% | 149-152 | 1% | 2% | 3% (23%) | 94% |

User time includes spinning. Disk waits were at most 0.5%. Half, 90% and the last machine exited within 0.2 s in every run; the other phases were not timed for each machine, and these runs did not log their waits.
The runs take 5 and 6 times the limit of 30 s.

| S2, steps/s in the last 30 of 60 steps | Pair 1 | 2 | 3 |
| --- | ---: | ---: | ---: |
| New; its median step in ms | 1.83; 407 | 2.09; 337 | 1.89; 345 |
| 0.7.0 | 1.57; 611 | 1.50; 665 | 1.62; 602 |

On those machines a bare iteration took 44 to 45 ms on all, and 16.8 ms on a fresh best half. A step has 9 iterations and about 3 further rounds of halos, which we did not run in the bare program.
Against 9 bare iterations alone, the new mean step of 530 ms is 1.3 times that on all machines, and 3.5 times that on the best half.

The small job on 64 one-core machines ran at 161 (151-167) steps/s against 146 (143-146), with the checksum 93b2407a70d3ee8e, on 9a1dd743. **8 machines of 8 cores and 495 of one were not run:** the budget of 500 core-hours was used.

## What stands in the way

1. **Too few quiet machines.** On 46 to 64 of them, the tasks alone take 4.5 to 6.5 ms of a step, so 10,000 steps need 45 to 65 s. Twice 0.7.0's rate allowed 62 to 105 s for everything.
2. **The choice ages.** The new runs had 16 to 33 migrations after the pause. Their loop ran at 85 to 115 steps/s, where the median step would give 115 to 160. In S2, migrations of up to 4 s took 20 to 31% of the measured steps' time.
   A replacement that copies tiles in the background, or takes them from the checkpoint's replicas, would remove most of that.
3. **A failure costs more than before:** 13 to 19 s against 4 to 18. Each machine saves twice as much, and its replicas are often on the slow machines. In a logged run, a checkpoint began every 14 s and took 6 to 7 s. Replicas should avoid those machines too.
4. **The first 10 s** give under 300 steps: 4.5 s of set-up, and then a partition that moves 6 GB.
5. **Unexplained:** the solver's median step is 2.2 times 9 bare iterations on the best half. On 25 machines without a choice, an iteration took 11 ms against the bare 10.5, and the rest of a step 30 ms.
