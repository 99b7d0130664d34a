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

## Next

1. Nothing here has run on separate machines. The thresholds of the link test assume round trips below 8 ms.
2. Confirming a slow link took up to 20 s on a loaded machine, where one of four runs of `gray-slow-link-stalls-run` missed its 30 s. Concurrent tests with the three partners would be faster.
   A machine whose tasks are 100 times slower looks like an uneven load, and is left to the balancer, whose windows count samples instead of time.
   A handover still stalls the run for a whole save and load, and its estimate ignores the size of the state. The new ranks should load before the old ones stop.
3. A start that never ends for another reason than a file system has no deadline, since it looks like a long set-up. The other ranks' start times would be the comparison.
4. `excluded_nodes`, for single links and full disks, and `Coordinator::choose_suspect` should become kinds of `Degradation`. The first still expires after 5 minutes without a test.
5. An idle spare with a slow link is found only once it has a rank. A test before the promotion would save that restart.
6. Ranks 1 and 2 still depose a coordinator that only they cannot hear, because they start the succession themselves.
