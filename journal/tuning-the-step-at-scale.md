# Tuning the step at scale

## Questions for 200 machines

Runs of one build differ by up to 35%, so one run switches between the variants at random. 64 machines rarely have a slow one, and showed no difference between them.

1. Does it pay to keep the tiles on the best half or three quarters of the machines, and to hand the tiles of a machine with steal time to an empty one?
2. Does the balancer help or harm, with and without the task samples that its windows lose?
3. What do halo buffers, a limit on held frames and a longer lead of issuing gain?

## Method

Two sets of 200 one-core machines and 5 spares ran `coastal --refine 5 --tiles 1024` with snapshots and checkpoints, which has the main job's load on each core. All nodes derived the variant from the
wall clock, in random order, and logged their position and `/proc/stat` every 100 ms. "±" is the standard error. 91bba9f4 has the second set's build, and 414646d7 the first's. Neither is in the code.

Four runs of 10,000 steps took 149 to 151 s, and all had the checksum 85ea89cc2658b774, for which there is no sequential reference. **The first set's long run has no checksum:** our time limit of 330 s
stopped it at about step 20,400 of 22,000.

## Messages and limits

Each switch changed independently, every 0.8 to 3.2 s. The rates are over the unchanged runtime, from a regression within each interval of one placement.

| Change | First set, 264 intervals | Second set, three runs of about 120 | Together |
| --- | --- | --- | --- |
| No halo buffers | 0.99 ± 0.05 | 0.87, 1.04, 0.95 | 0.96 ± 0.03 |
| A frame is held for at most 3 ms | 0.96 ± 0.04 | 1.01, 0.93, 0.92 | 0.96 ± 0.03 |
| The same with 8 ms | 1.02 ± 0.04 | 0.97, 0.97, 1.00 | 1.00 ± 0.03 |
| No frame leaves for 8 ms while a task of its round is ready | 1.01 ± 0.04 | 1.03, 0.97, 1.02 | 1.01 ± 0.03 |
| Collectives are never held | 0.98 ± 0.03 | | |
| `SCHED_BATCH`, so that an arriving frame does not preempt the tunnel | 1.00 ± 0.04 | | |
| Rounds of the skew limiter four times as long | 0.96 ± 0.05 | | |
| No limit of 1,024 operations on issuing | | 0.95, 0.94, 1.00 | 0.96 ± 0.03 |

**None gains.** The model's 5% for a limit of 3 ms is three standard errors above the result. Socket options and relays were not varied.

**The halo buffers stay.** With [the two measurements on 64 machines](critical-path-of-a-step.md#measured-on-64-machines), they gain 3 ± 2%. That is weak evidence, and a third of the model's figure.

One of our bounds is tighter than the program's 20 steps: 1,024 operations are 11 steps on a node with 5 tiles, and 4 on one with 25 or more. No node ordered its tasks by tile, so
[the claim](balancing-machines-with-bursts.md#the-lead-of-issuing-h8) that `coastal` lifts that limit does not hold here. Lifting it gained nothing, probably since halos keep execution within a few steps anyway.

## Where the time goes

On the first set, the machines ran for 37 to 40% of the time, and lost 5 to 6% to their hosts. The rate over 100 ms had a median of 68 to 79 steps/s, a p10 of 31 to 41, and a p95 of 102 to 110.

- **One machine is nearly always saturated.** Under the present balancer, the least idle one of each 0.4 s was busy for 85 to 93%, and the median one for 36 to 55%. It had the usual 5 tiles. Its steal
  time was 46 to 52% below 45 steps/s, and 29 to 31% above 75. No machine was the least idle for more than 4% of a run.
- **The balancer already avoids lasting steal time.** The tenth of the machines with the most had 1.2 to 1.9 tiles, and the tenth with the least about 8. Twenty were empty.
- **A migration costs little.** The rate fell by under 10% for 0.4 s, about once a second. Planning took 0.5 to 0.9% of node 0's time, which was the least idle machine for at most 3% of the time.
- **A checkpoint costs about 0.2 s,** and a snapshot 0.2 to 0.4 s, from the mean rate around them.
- **Nodes with many dry tiles hardly matter.** Seven had 15 to 45 tiles. Under the present balancer, one of them was the least idle in at most 7% of the time. During snapshots that was up to a third.

## Fewer, better machines

The first set switched between placements every 8 to 9.6 s, and the first 2.4 s of each interval are left out. A selection ranks the machines by steal time and task durations, excludes node 0, and gives each one part of a Scotch partition.
A *swap* hands the tiles of a machine that has become 1.3 times as slow as the median to an empty one. Steps/s:

| Placement | Long run, 6 or 7 intervals each | Short run, 4 or 5 |
| --- | --- | --- |
| The balancer | 60.1 ± 2.7 | 72.5 ± 3.9 |
| The balancer, with the samples of a4bcead0 | 63.5 ± 2.5 | |
| The best half, with swaps and no balancer | 65.2 ± 2.0 | |
| The best 75%, with swaps and no balancer | 64.0 ± 1.6 | |
| The best 75%, with swaps and the balancer | 77.3 ± 4.8 | 76.3 ± 3.3 |
| The best 88%, with both | | 76.4 ± 5.2 |
| The best 75%, with the balancer and no swaps | | 78.9 ± 3.8 |

The balancer helps: on the best 75%, it gained 21 ± 8%. A selection with it gained about 15 ± 5%, but the comparison favours it. Each of its intervals began with a fresh ranking, and the plain balancer's with a map that was 30 s old.

The second set therefore had one balancer throughout, and switched only its rule. The rule empties the machines whose steal time makes them 15% slower than the median, but at most a quarter, and hands their tiles
to empty machines. The first 3.2 s of each 9.6 s are left out.

| Rule | Intervals | Steps/s | Empty machines |
| --- | ---: | --- | ---: |
| None | 14 | 66.6 ± 4.0 | 66 |
| By steal time | 13 | 70.6 ± 3.8 | 78 |
| The same with the squared factor for the other machines, the samples, and no tiles on node 0 | 13 | 74.3 ± 3.0 | 65 |

Together that is 1.09 ± 0.07, and **it is not kept.** The gain is not significant, and up to 98 of 200 machines were empty although the rule names at most 50. Diffusion refills a machine only when others are overloaded.
So the intervals without the rule inherited empty machines too, and are no clean baseline. A synthetic cluster of 200 nodes had stayed below 51 empty ones, so we had wrongly taken that fault for one of small clusters.
975731f9 has the rule in finished form, with tests.

Half of the machines ran as fast as all of them, and the best moments of all placements were near 110 steps/s. We expect no placement to gain more than about a fifth on these machines.

What remains, in order:

1. Bound the empty machines, and refill those without steal time. Then compare the rule in intervals of 30 s or more, so that the baseline recovers.
2. The samples of a4bcead0 gave 1.06 ± 0.06, so their loss of 17% has not recurred for the third time. Restore them once H8 has been timed with them, in long runs.

## Questions for the run at full size

What is the ratio to 0.5.0 in three alternating pairs, and what do plain sockets reach on those machines? Decided beforehand: the new build runs first, node 123 is paused at second 45 of each run, and every run is reported.

## The run at full size

**805 machines were refused again, so this is 495 and 5 spares.** A release build of a2be34b0 without logging alternated with 0.5.0. All six runs had the checksum e3e18f72c17b7032, exited with
status 0 on all machines, and had no recovery but that of the pause, for which `SIGSTOP` stopped the machine's agent and program. Times are in seconds.

| Run, in this order | Launch to the last exit | Set-up | Lost to the pause; repeated work in it | After the last step | Steps/s in the loop without the pause | p99 over the mean step | Peak memory, MB |
| --- | ---: | ---: | --- | ---: | ---: | ---: | ---: |
| New | 168.4 | 5.8 | 4.6; 1.5 | 1.3 | 64.7 | 12.9 | 483 |
| 0.5.0 | 202.3 | 5.8 | 22.1; 19.2 | 2.0 | 58.6 | 11.7 | 489 |
| New | 165.9 | 5.3 | 7.8; 5.4 | 1.9 | 67.1 | 11.3 | 374 |
| 0.5.0 | 179.5 | 6.3 | 9.2; 5.7 | 1.7 | 62.4 | 12.2 | 497 |
| New | 180.2 | 4.8 | 6.4; 4.0 | 1.6 | 60.1 | 14.8 | 345 |
| 0.5.0 | 181.6 | 5.3 | 14.6; 11.6 | 1.5 | 66.3 | 9.8 | 450 |

**H1 is missed: 1.08 times the release by the medians,** and 1.20, 1.08 and 1.01 in the pairs. The mean gain is 16 s, of which the pause gives 9. The loop's 2% are within the noise, and it was slower in the third pair.

The earlier [1.31](where-the-time-goes.md#second-table-3b36cba5) did not recur. There, stalled checkpoints cost 0.5.0 23 and 29 s at the pause, and up to 35 s or more at the exit. Here its exits were prompt.

`socket-exchange --peers 6 --bytes 12000 --work 3717 --rounds 800` took 15.8 ms for a round after the first pair, and 13.9 after the last. The work is the 2.3 ms of 800 machines, scaled to 495, and was not measured on these.
Our step took 14.9 to 16.6 ms with its checkpoints and snapshots. So the runtime is at the speed of bare sockets with a static placement, and 1.5 times the release would need a step of about 11 ms.

Set-up, pause and exit add up to 11.7, 15.0 and 12.8 s. Checkpoints and snapshots were not timed in these runs, and cost 7 s in the earlier ones. **H5 is missed** even without them, and **so is R2.**

The peak memory is twice the 185 MB of 0.4.0 on 800 machines, and lower than 0.5.0's here. The nodes have 1.6 times the tiles; the rest was not examined.

## The targets

| Target | Figure | Profile | Measured attempts |
| --- | --- | --- | --- |
| H1: 2 times the release, or at least 1.5 | **Missed:** 1.08 (1.01-1.20) on 495 machines. Not run on 800 | [Phases and waits](where-the-time-goes.md); [the saturated machine](#where-the-time-goes) | [Eight switches](#messages-and-limits); [fewer machines](#fewer-better-machines); [annealing](balancing-machines-with-bursts.md); [connections and relays](where-the-time-goes.md#hard-cases) |
| H2: 1.6 times | **Missed:** [1.02](figures-of-0.7.0-small-job.md#results) | [The critical path](critical-path-of-a-step.md#the-explicit-step); [the cost of frames](cost-of-a-step-outside-tasks.md) | [Halo buffers and holds](critical-path-of-a-step.md#measured-on-64-machines); [fewer machines](fewer-machines.md); [steal time](balancing-machines-with-bursts.md) |
| H7: 2.5 | **Missed:** 12.9 (11.3-14.8), against 11.7 (9.8-12.2) for 0.5.0. About 5 on 200 machines | [The rate over 100 ms](#where-the-time-goes) varies threefold. `coastal` also times node 0's issuing, which blocks once in 20 steps; [that share](where-the-time-goes.md#second-table-3b36cba5) was not separated | [Fences and annealing](balancing-machines-with-bursts.md#questions-for-64-and-140-machines): 4.0 to 6.4 against 3.7 to 5.4. The runs that switched variants here had 4.8 to 5.4 |
| H8: 0.75 | **Met** by 2397dc72: 0.76 (0.72-0.78). Not repeated since | [From a proposal to its end](lending.md#nodes-that-share-their-core-c157696d-reverted) | [Reports of contention](lending.md#nodes-that-share-their-core-c157696d-reverted); [fences](balancing-machines-with-bursts.md#the-lead-of-issuing-h8) |
