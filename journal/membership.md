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
Both runs had the checksum and the 22 files of a run without faults. A node left 2.6 to 3.7 s after the request, on a heavily loaded machine. The time that the run loses was not measured.

`reprise drain` and `reprise resize` reach the run through a file beside its status. A socket would need the launcher's secret, which is in no file, and would not work from a login node.

## Three failure domains

journal/replica-placement.md required two, because of domains of 100, 100 and 1 machines. Three are now required unless fewer than a twelfth of the nodes
lie outside the two largest domains. That bounds the load of those nodes at four times the usual one.

## What stayed

The admission of a returning node and the handover are still separate from the membership. Roles change in every recovery, and must not wait for two more commits.
Domains travel in the same state file, outside the versioned part.

## On separate machines that are destroyed

Question: does `coastal` outlive all its first machines when they really disappear with their disks, a whole failure domain among them, and still leave the checksum
and the files of the sequential run? One machine cannot show that, since its "disks" are directories and its lost nodes refuse connections instead of falling silent. Twelve machines of one core suffice.
