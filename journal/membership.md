# Changing the membership

## Problem

The quorum was a majority of the host list. A run of 12 machines that lost one at a time waited for ever at 5 (R7), no machine could be added,
and SIGTERM to one node cost a rollback (R5).

## How the voters change

| Option | Why not, or why |
| --- | --- |
| Use etcd's own membership as the quorum | The agents found a new etcd cluster after any outage, so their disks decide, not etcd |
| One voter at a time, with no joint version | A lost rack of 200 nodes needs 200 commits. With the tie-break for even counts, two consecutive sets need not intersect: {0, 1} has the quorum {0}, and {0, 1, 2} has {1, 2} |
| A new epoch for each change | A lost spare would restart the programs |
| A change with each checkpoint's commit | Two checkpoint intervals for each change |
| Joint consensus within the epoch, saved in the agents' state file beside the record (chosen) | Two rounds of fsync, and no restart |

The membership is stored as its difference from the host list, so a state of 0.6.0 decodes to the initial one, and 800 nodes send no list of 800 ids.
It is ordered by (last epoch, version), like a log entry of Raft. The rule for rolled-back disks needed no new case: the successor of a membership is on a quorum
of it, exactly as a record is.

Three shortcuts of the election were no longer safe:

- "All nodes are present" now means all ids, removed ones included. Three voters of which two have empty disks may have forgotten that the others returned.
- A bare quorum that relies on the site's etcd must take the membership from there too. So each version goes through that etcd first.
- Under another host list, ids mean other machines, and a majority of the list may be all removed nodes. Such a resume waits for the whole list.
  A launcher's commands all count as other lists, since it starts every node anyway.

The fence for output files counted a majority of a number that was fixed at the program's start. It now asks its own agent for the current quorum.

## When a node is removed

At the first acknowledged commit whose copies avoid it, with no delay. A delay would keep the larger set for a total outage in which the absent nodes
return, but costs tolerance for the next loss, which is the likelier event. Returning costs two fsyncs. The voters do not go below three machines, since two
survive no more losses than three of which one is absent.

## Drain

A leaving node first becomes a spare in the existing handover, and keeps its vote and serves reads. It is no holder, so the repair that begins each epoch rebuilds
its copies. Then it loses its vote, and exits. No new data path was needed.

A drain after SIGTERM starts 1 s late, so that a signal to all nodes causes no handover. Nodes that have left in the last 30 s count towards a stop, unless
a machine has joined for them. Without that exception, a quick rolling replacement would stop the run.

In 6 of the first 500 simulated schedules a SIGTERM still ended in a recovery. The four that were read had workloads that need 20 s or more to reach a checkpoint.

One wrong guess: that a leaving spare needs only a flag in the list of peers. Programs cached that list unless they needed a spare, so a copy on a former
active node still counted, and the drain left two. Reading the code and one of 3,000 simulated schedules found it independently.

On separate disks and networks, `coastal` went from 12 machines to 3, and outlived its 4 first machines through 4 joins, 2 drains and 2 signals with no recovery.
Both runs had the checksum and the 22 files of a run without faults. A node left 2.6 to 3.7 s after the request, on a heavily loaded machine.

`reprise drain` and `reprise resize` reach the run through a file beside its status. A socket would need the launcher's secret, which is in no file, and would not work from a login node.

### Time lost (R5)

docs/performance.md has the figures: 0.5 to 0.9 s for each handover on one quiet machine, and 0.99 s in the worst run. The nine runs with changes had the checksum of those without, and no recovery.

| Phase, on 16 nodes | Seconds |
| --- | --- |
| From the start of the checkpoint until all programs stand by | 0.47 to 0.74 |
| New epoch and loading | 0.04 to 0.16 |

The first method fitted lines through the progress in the status. That is written once a second, and gave 0.4 to 1.5 s for like changes. The difference in wall time over four changes needs no fit.

A timeline showed a second full checkpoint 0.3 s into the next epoch. The drain had asked for it to get its copies rebuilt, although the repair with which an epoch begins commits them anyway.
It now waits 5 s for that repair. The gain was not timed by itself.

The target cannot hold for a large state: the programs wait for a whole checkpoint, which takes 3 to 8 s at 1 GiB a node. It would need the tiles to move by
migration first, and a new epoch in which the other nodes keep theirs. On separate machines with slow tunnels, 1.1 to 1.5 s passed from the start of a drain to its handover. journal/checkpoint-interval.md has the loss there: 0.47 s for each.

Under `reprise run`, a machine that had been drained after SIGTERM got a new agent 125 ms later, and then tiles again, so its end still cost a recovery. The launcher now waits 150 s.

## Three failure domains

journal/replica-placement.md required two, because of domains of 100, 100 and 1 machines. Three are now required unless fewer than a twelfth of the nodes
lie outside the two largest domains. That bounds the load of those nodes at four times the usual one.

## What stayed

The admission of a returning node and the handover are still separate from the membership. Roles change in every recovery, and must not wait for two more commits.
Domains travel in the same state file, outside the versioned part.

## Simulated schedules

The stricter checks of journal/second-reading-of-membership-and-file-stops.md came first. Changes must now also complete after a concurrent fault, and the removed nodes return with all disks damaged
where the guarantees allow that. Seeds 0 to 9,999 of `membership` then made about 44,000 changes in 57,000 epochs. They ran on three successive builds, none of which has the fix for seed 9046.
No seed lost a checkpoint or had two active epochs.

| Seed | Finding |
| --- | --- |
| 147 | The test: an agent that exited after the other faults had healed was not started again |
| 1221 | The new check: it allowed 60 s to a workload with one checkpoint a minute. It now allows three checkpoints |
| 9046 | The system: the coordinator answered a returning node on a connection in TCP's backoff, and took its requests on a new connection for answers. Two admissions failed, and the third was deferred for a minute |

So few findings made the schedule suspect, and mutations tested it. Releasing a node before its copies are rebuilt fails at seed 9. Dropping the joint quorum went unnoticed in 100 seeds of the new `churn` schedule, whose changes overlap,
because no fault fell between a proposal and its delivery. `churn` now also drains all nodes but three and cuts them off at that moment, and the mutation loses a checkpoint at seed 1. Without it, 200 seeds pass.

With the fix for seed 9046, 2,600 further seeds of `membership` passed, and 4 of 2,800 seeds of `churn` failed, from seed 10,200 on. All four are waits; none lost a checkpoint or had two epochs.
The seeds repeat only at the commit "Replace a stalled link although the peer sends on another connection" as it was before its rebase, since other changes alter the schedule.

| Seed of `churn` | Finding | State |
| --- | --- | --- |
| 10838, 11833 | A drained node was cut off, joined again and got its vote back. A stale `EpochState` that released it then made it exit, and in 10838 the next restart waited for it. The order of events was inferred from the log | Fixed: a member ignores a state with a lower `join_count`. `EpochMember.ASpareIgnoresAReleaseFromBeforeItsAdmission` fails without that |
| 12113 | A node of the host list restarted with an empty disk after all other listed machines had left. It reaches no member, and ignores the coordinator's notice, which needs a state of the run | Fixed: a node without a state follows the notice if its program and arguments are equal, and a launcher's coordinator sends notices too, except to drained nodes |
| 12410 | Two machines joined just as the coordinator was deposed, and never became spares. That coordinator refused their unknown ids, which a node without a state cannot tell from a current refusal | Fixed: a refusal waits for the same confirmation by a quorum as an admission. The receiver's comparison of epochs is deleted |

Following every notice was rejected for seed 12113: a new run on the drained machines, with the same secret file, would be drawn into the old one. With an equal command it cannot be
told from a replacement, and joining is then the safer result, since two such runs would write the same files.

With both fixes, `churn` passed seeds 10,200 to 12,999, and the logs of the two seeds show the same events as before, followed by the admission.

Only 60% of the returning nodes are now cut off, so the suite's 20 seeds of `attrition` and of `membership` had 11 and 10 such returns instead of 20 and 15. With 40 seeds each they have 22 and 16.

## Unanswered connections

The suggested repair for the race in `Peers::close_unanswered_connections` was to reset the counts at each promise. Elections that follow each other within a timeout would then keep a dead link for ever.
Closing only what TCP reports as unresponsive would miss a link whose other direction is stalled. So a link gets a ping after half the timeout, and only one that ignores it is closed.
The race itself was never reproduced; a test shows that a healthy link now stays open.

A resize waited five minutes for a node that a cut had excluded, which the simulator had excused with a second timeout. The exclusion now ends after 30 s while a resize needs the node.

## A replacement with a new address

Agents cache host names, and refresh one only after a use. So those that had not talked to the replacement gave their programs the old address, and the silent link excluded it.
Sending its numeric address along was rejected, because a machine's own name often resolves to a loopback address. Each agent now looks a name up again when it sees a new agent there.

## On separate machines that are destroyed

Question: does `coastal` outlive all its first machines when they really disappear with their disks, a whole failure domain among them, and still leave the checksum
and the files of the sequential run? One machine cannot show that, since its "disks" are directories and its lost nodes refuse connections instead of falling silent. Twelve machines of one core suffice.

The run began on machines 0 to 5, in three failure domains of two, with `--refine 3 --tiles 96`. Six more joined in three other domains.

| Seconds | Event | Result |
| --- | --- | --- |
| 8, 24, 26 | Three machines join | |
| 16, 27 | The coordinator is drained, and then destroyed | No recovery |
| 42 | One failure domain is destroyed | One recovery, of 8.1 s. Its votes are gone 4 s after the loss |
| 60, 62, 100 | Three more join | |
| 70, 84 | SIGTERM to a machine, which is then destroyed | It leaves after 5 s, with no recovery |
| 88, 110 | The last two first machines are destroyed | Recoveries of 13.4 and 13.1 s, of which 11 s are repeated work |

The 36,000 steps were sized for 200 steps/s, but these machines made 75, and the time for the cluster ran out at step 24,847. So this run gave no checksum. Of the 1,288 files on the last coordinator's disk, 1,287 equal those
of the sequential run. The other one is the time series that was still growing.

A second run on new machines had the same events within 71 s, and 9,000 steps. It ended on the six machines that had joined, 35 s after the last first machine was destroyed, with status 0 on all of them.
The checksum, cee1ddaa8a38d06f, and all 946 files on the last coordinator's disk equal those of the sequential run. The joins, the drain and the SIGTERM caused no recovery.
The lost domain cost 11.4 s, and the two lost machines 5.4 and 7.8 s, of which 1.3 to 1.8 s were detection and most of the rest repeated work.

## The check on one build

At e53e6472, seeds 0 to 9,999 of `membership` all passed: 44,155 changes in 57,587 epochs, with 254,648 acknowledgements and 215 documented actions of the user.

The same build ran `coastal` on 12 machines that were namespaces with their own network and directory. A lost machine's link was removed and its directory deleted.
Each case ran once, and ended with status 0, the checksum and all files of the sequential run.

| Target | Lost machines | Files |
| --- | --- | --- |
| R6 | 4, 5 and 6 at once | 19 |
| R6 | 11, 0 and 1 at once, with the coordinator | 19 |
| R6 | One of three failure domains, with 5 machines and the coordinator | 19 |
| R7 | Nine, one at a time, each after the removal of the one before | 62 |
