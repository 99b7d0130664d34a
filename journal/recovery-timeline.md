# Where a failure loses time

**Problem.** A pause cost the main job 5 to 9 s. The suspects were detection, the start of the programs, new connections, re-analysis and
the balancer's relearning.

Each process logged its events. The runs are single ones of `coastal --refine 4 --tiles 164` on 28 or 32 one-core machines with 3
spares, with the checkpoint schedule of e575dee. Times are in seconds.

| Paused | Detection | New epoch | Start | Repeated work | Total |
| --- | ---: | ---: | ---: | ---: | ---: |
| A leaf | 1.25 | 0.02 | 0.39 | 10.2 | 11.8 |
| The coordinator | 1.25 | 0.05 | 0.46 | 3.3 | 5.1 |
| Two leaves | 1.25 | 1.06 | 0.27 | 10.1 | 12.6 |
| A parent and its child | 1.25 | 2.57 | 0.27 | 4.3 | 8.4 |
| One node of 800, in an earlier run | 1.75 | 0.14 | 0.68 | 6.9 | 9.4 |

**Most suspects were wrong.** A survivor runs tasks 0.1 s after the epoch's start, and the spare needs 0.3 s more for its tiles. The
first second has about 75% of the usual rate, and the next is at the plateau. Ranks and the tile map already survived.
The loss is the age of the last acknowledged checkpoint, so only the interval can bring it under 10 s for certain.

Wall times of `coastal --refine 3 --tiles 100 --steps 9000` on 20 machines and 3 spares, all with one checksum:

| Fault | Wall time | Reported loss |
| --- | ---: | ---: |
| None | 59.4, 62.4, 62.4 | |
| Crash | 56.2 | 1.0 |
| Crash of the coordinator | 67.2 | 3.9 |
| Pause | 73.8 | 5.7 |
| Two pauses | 73.1 | 4.9 |

The last two runs were 6 to 10 s behind before their faults. The machines' speeds vary more than a failure costs.

## Changes

| Change | Own gain |
| --- | --- |
| A succession gives a silent node no further heartbeat interval | The new epoch after two pauses takes 0.55 s instead of 1.06 |
| The tile map survives a change of the node count by up to a quarter | Not timed. It needs a failure without a spare |
| A subtree's diagnostics share a message at the exit | With 805 nodes on 23 machines, and node 0 alone on its own, that machine spends 0.70 s of CPU time after the program's end instead of 0.90. One run each; the other machines were overloaded, so the wall time did not fall |

## Not built

| Option | Why |
| --- | --- |
| Heartbeats every 0.25 s | It saves 0.13 s at the same tolerance for stalls, and costs an inner node an estimated 0.6% of the run |
| A shorter minimum timeout | Machines stall for up to 1 s, and a false failure costs as much as a true one |
| Starting followers when a node is suspected | At most 0.3 s, since the spare's restore remains. On an overloaded machine it would lengthen the stall |
| Keeping a spare's network paths warm | The new epoch and the start took 0.8 s together on 800 machines, cold paths included |
| Saving the machines' speeds in the checkpoint | They change within seconds, and the rate is at its plateau without them |

## Start and exit

On 32 machines, the programs run 0.2 s after the launch. `coastal` requests a checkpoint after its last step, which takes 0.9 to
1.5 s with the last snapshot. The final checkpoint adds 0.2 s, and the exit 0.3 s. Node 0 still receives 13 MB of diagnostics from 800 nodes.

## The start on 500 machines, and with large state

The start had grown from 0.3 to 0.5 s on 64 machines since 0.5.0, and from 0.8 to 1.1 s on 500. There, one survivor's new process reached its `Runtime` after 21 ms, spent 260 ms of CPU time
in the set-up of 4,096 tiles, and 20 ms in the fast-forward. The slowest machine was 0.7 s behind the median. In a local profile the set-up is flat: interning subsets takes 25 to 30 ms, in cache misses, and validating launches
16 ms instead of 9.

The likely cause is that holders write their copies with `O_DIRECT`. Every epoch begins by verifying all copies, which now reads them from the disk, on the one thread that also serves the spare.
The spare asked for 1 MiB at a time, and each request could wait behind the verification of 8 MiB.

| Change | Own gain |
| --- | --- |
| The spare loads with four threads, from both surviving holders. A holder delays the requests of the repair until no block has been requested for 50 ms | With 1 GiB on each of 3 nodes of one machine, the start took 3.1 s instead of 12.5. One run each, and the two parts were not timed apart |
| No checkpoint begins before the repair has ended | Not timed. In that run, a snapshot came 2 s before the end of a repair of 17 s |
| A node notes the holders that it has added in the repair | The first checkpoint rebuilt those copies a second time. Counted in the simulator |
| The node with the rank of a pack's writer repairs it | The spare had no copy of its own, and so wrote all its tiles again: 4.5 GiB instead of 2.25, with a stall of 4.6 to 4.9 s. In the simulator it now writes no unchanged tile |

| Not built | Why |
| --- | --- |
| An agent keeps its verifications across epochs | It saves the 17 s, in the background. But a copy that is corrupted shortly before a recovery would count for the next commit, which the simulator's check refused |
| Followers that start when a node is suspected | They would hide the set-up, 0.6 to 0.8 s on 500 machines, in the idle time of the detection. But the suspicion comes only 0.5 s before the verdict, and every stall of a machine would start a second process on all nodes |

The new epoch's balancer also moved 2,168 tiles 7 s after the recovery, which cost 2.5 s that no report attributes to the failure.

## Beside 0.5.0

aa23a490 alternated with 0.5.0, twice each. The first two rows had equal checksums in all runs.

| | 0.5.0 | New |
| --- | --- | --- |
| R2: the small job on 64 machines and 2 spares, s as `--report` gives it | 4.65, 8.89, 4.87 | 4.67, 3.96 |
| Of that, detection; the start | 1.75, 6.75, 1.75; 0.27, 0.35, 0.21 | 1.25, 1.25; 0.25, 0.32 |
| R3: `coastal --refine 3 --steps 3000` on 7 nodes and 2 spares of one 8-core machine, rate over the undisturbed one | 0.49, 0.45 | 0.58, 0.55 |

The start is level with the release's again. The repeated work depends on when the pause comes, so two samples do not give R2's mean: by its parts, that is about 5.5 s.

With 2 GiB on each of 3 machines of 2 cores, a quarter of it changing, the first checkpoint was acknowledged after 80 s. No second one followed within 40 s, so a node that was killed at 120 s
lost 81 s, of which the start took 10.9. The next acknowledgement came 70 s after the kill, behind the repair. A disk held at most 9.2 GiB, and the manual's rule gives 9.0 without the last checkpoints.
This was one run, and its checksum was not compared. The interval after a first checkpoint that takes a minute is the next thing to tune.
