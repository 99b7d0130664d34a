# Excluding machines that are alive but slow

**Found by** a model acting as a tester of 0.7.0, and in runs on 205 machines. One link of 5 Mbit/s cut the rate from 60 steps/s to 1, one hung mount stopped a run for
good, and one machine short of memory ended it, all with spares idle. The cases are `gray-*` in tests/bugs.

**Cause.** Only silence removed a node, and heartbeats pass through all of these faults.

## The design

| Part | Job |
| --- | --- |
| `HealthMonitor`, on each agent | Measures its own `Symptom`s, and sends them up the tree. An unconfirmed symptom only shows that others are not alone |
| `choose_culprits` | A pure function from all reports to the nodes to blame |
| `NodeExcluder`, on the coordinator | Writes `RunHistory::degraded_nodes`, requests a handover, ends the epoch if that is late, and runs the back-off |

An excluded node is an ordinary spare, so no decision can cost a vote or a copy. Successions and elections treat it like a leaving node, and need no new kind of failure.
A healthy run measures nothing. Link tests start after a heartbeat with a round trip of over 40 ms, and disk tests and thread scans after 4 s without progress.

## Options

These were decided by reasoning, unless a number is given.

- **Blaming the node that others wait for** cannot tell a fault from an uneven load or a long task. Each symptom is therefore a measurement that does not depend on the program.
- **Permanent link tests** would wake each agent 13 times for each test, and a tightly coupled run waits for every interrupted node. So a late heartbeat triggers them.
- **Tests on the agents' connections** would block heartbeats behind a link that drops large packets. **Tests against the storage server** would take a slow fsync for a slow link.
  The tester has a thread and connections of its own, and the agent's event loop answers.
- **A loaded machine looks like a slow link.** Both ends subtract their time in the run queue, from `/proc/thread-self/schedstat`.
- **A busy link looks like a slow one,** as that of rank 0 while it receives outputs. A test does not count while the interfaces carry 10 MB/s. So a link of 100 Mbit/s among
  faster ones is never blamed.
- **A probe of each directory** finds only the mounts that the agent knows, and needs a thread that may never return. A scan of `/proc` for threads that wait for a file system covers
  checkpoints, inputs, outputs and the NetCDF reader. It cannot name the file. A read that recalls a file from tape for over 30 s on one machine looks the same, and costs a restart.
- **A cut between groups.** Testing all pairs takes 640,000 connections on 800 nodes, and failure domains may be unnamed. But the nodes that cannot reach one end of a broken link are
  exactly the other side. So all nodes test the two ends during the election, for half a failure timeout, and the smaller side is excluded.
- **An immediate recovery** could repeat hours of work under a long checkpoint interval. The handover gets as long as the work that a recovery would repeat.

## Wrong guesses

- The first partners of a link test included spares. With one domain cut off from 14 spares, all three partners of an active node were unreachable, and it was blamed. Partners are now active nodes.
- With a loss of 5% on every simulated link, nodes that had passed single tests by chance served as the comparison, and others were blamed. A comparison now needs repeated fast tests.
- A link that was down for 1.4 s of every 2.4 s was found in one run and missed in the next, presumably because three tests took one period. A partly random order of the partners did not help: 3 misses in 3 runs. One slow test among the last four of each partner now suffices, instead of two.
- After three slow disks were excluded, no checkpoint followed for 68 s, presumably because the repair verified their copies. Those are now rebuilt elsewhere, as for a leaving node.
- Three slow disks of one domain were confirmed seconds apart, so the succession waited for the third, and failed: 29 s without a checkpoint. A verdict now includes the disks with one slow write.

## Results

Single runs of the cases, on a machine with a load average of 60 to 130, so the rates are rough.

| Fault | 0.7.0 | Now |
| --- | --- | --- |
| A link of 5 Mbit/s | 5 to 10% of the rate | The earlier rate 30 s later |
| A loss of 17% | 27% | 87% |
| Suspended for 90% of the time | Under 10% | The earlier rate |
| A hung mount of checkpoints or inputs | No progress | 80% after 60 s |
| SIGTERM with a hung mount | No end in 180 s | Status 143 |
| A cut between two domains of 7 machines | Over 7 restarts | One |
| One machine short of memory | The run ends after 25 kills | Replaced after 5 |

**Cost.** A test moves 0.8 MB. A lasting cut of one link on five or more machines costs half a failure timeout more.

**Tests.** `Culprits`, `LinkHistory`, and the simulator's schedule `degraded`. The simulator has no hung mounts.

## Second pass

| Problem | Cause | Change | Result |
| --- | --- | --- | --- |
| `gray-throttled-machine-keeps-rank` passed by chance | A test of 3 ms fitted into the 30 ms in which the machine ran. Three suspensions were seen only if SIGCONT reached the agent first | The echoes are 25 ms apart, and a pause that ends 0.1 s late counts | Excluded after about 10 s |
| `gray-flapping-link-slows-run` failed in one run, and 19 of about 90 simulated flapping links were never blamed | Four fast tests erased a partner's slow ones. After an outage, only the last heartbeat's round trip was measured, so no test began | Slow tests count for 15 s. The next partner is the one with the oldest slow test, which replaces the random order. A gap of two heartbeats starts tests | Excluded after about 11 s |
| Seed 936 excluded a healthy node | The flapping link first ended the epoch as a cut, whose other end was blamed | The verdict on the reporter ends that exclusion | |
| A resume with all voters took 13.7 s | It waited a failure timeout for removed nodes | No wait if the voters are a quorum without any one disk | 3.7 s |
| The estimate of a handover ignored the state | | At least 1.5 times the measured save | The stall itself remains |

A threshold of 0.8 s for a slow disk, which would catch 20 operations/s, was tried and undone. The other nodes repeat their writes a heartbeat later than the suspect, so one stall of 1.7 s of a shared
disk could blame a node. In the simulator, two disks with an fsync of 0.5 s stay in the run, and checkpoints take under 20 s.

**A test was wrong.** The schedule `degraded` counted its limits from the fault. In the seeds 230, 236 and 599, the next checkpoint began over 30 s later, because the workload has few fragment boundaries.
A slow disk now has its 55 s from the start of a snapshot, and a checkpoint has 20 s from the end of its snapshot, instead of 25 or 30 s in all. The wait for a snapshot has 90 s.
A [second reader](second-reading-of-the-speed-changes.md) found that weaker, so it applies only to the new schedule `any_degraded`.

**Checks.** Of the seeds 0 to 9,999 of `any_degraded`, 9,999 finish with the right result. 7038 fails a check, so its result is unknown: the coordinator's link flaps, two children find it silent and leave, and spares take their ranks before
it is excluded. They are not excluded themselves, so that costs two restarts and no capacity. A resize from 82 to 205 local nodes on 8 cores, with 16 MB of fields, took 5 s with one stall of 1.7 s.

### Why a handover still stalls

`gray-handover-stalls-run` stalls for 16.5 s. Each node sends 21 MB at 2.5 MB/s, and a new rank then loads 8 MB.

- **Running during the save** gains nothing, since the next epoch repeats that work.
- **Loading before the old ranks stop** gains nothing, since all tiles change in each step.
- **A checkpoint with only the own copy,** which the next epoch replicates, would leave the load: 3.4 s at best. But a program treats the checkpoint that it resumes from as acknowledged: for printed lines, the copies
  of outputs, and histories. A failure before the replication would have to go back behind it. That needs a design and a tester, so it was not begun.

## Later work

[The handover](provisional-handover.md), [slow holders of copies](slow-holders.md), [the coordinator's link](coordinator-link-faults.md) and [untested spares](untested-spares.md) have their own entries.

On 205 machines, a cut between two domains took 15 s to detect: 10 s until the connection timed out, and 5 s for a possible report of a crash. The agents have had those 10 s too, so the second wait is now 2 s. A shorter timeout
for connections was rejected, since a pause that the adaptive timeout tolerates would then restart the run.

The status names a program that starts late (`status-late-start-is-not-named`). It has no deadline. The other ranks' start times were to be the comparison, but in a recovery they may be standbys that start in milliseconds, while a new
process rightly needs minutes, and a restart would only begin that again.

## Next

1. A spare that has been idle from the start is found to have a slow link only once it has a rank.
2. The older special cases stay, because the link test does not cover them. `excluded_nodes` handles one cut link, which passes the tests with the other partners, local runs and full disks. `Coordinator::choose_suspect`
   handles a coordinator whose epochs end before a verdict, and before any neighbour has ended a silence. As kinds of `Degradation`, they would get a test before their return, but each needs a test of its own, so no code would go.
3. A commit waits for the record's fsync on every active node.
