# Starting while nodes are absent

## Problem

After 30 s, any quorum of nodes with a state file formed an epoch. With one rolled-back disk, that could resume before
the last acknowledged checkpoint, with only a warning. The same 30 s also made a 16-node run miss its recovery target
when two machines stayed absent, although 14 nodes leave no doubt.

## When a checkpoint can be hidden

The nodes that saved an acknowledged record are a quorum A, which includes every worker of that epoch. A new quorum Q
misses the record only if every node in both has a damaged disk. With one damaged disk, A and Q share exactly one node:
the run had gone on with a bare quorum, and all the rest of that quorum is absent now. If all nodes were in the last
epoch, it cannot happen.

But Q cannot know that. Three nodes that stop together, of which one is destroyed, leave the same two state files as a
run that went on without the first, if the second is then rolled back and the third is late. So with three nodes no rule
can do all of these: acknowledge with one node down, restart with one node absent, and tolerate one rolled-back disk.
Four nodes have the same limit, because two of them with node 0 may acknowledge.

| Option | Verdict |
| --- | --- |
| Proceed with a warning | The first version. 236 of 400 seeds of `simulate_cluster --schedule rollback` failed |
| Acknowledge only with a quorum plus one | Not built. Three nodes would acknowledge nothing after one crash, and a program that waits for a checkpoint would hang |
| Require a strict majority of four nodes | Not built. Four nodes could then restart without one, but no longer survive the loss of two |
| Wait unless the quorum can spare one restarted node | Chosen. It waits in exactly the ambiguous cases; a test enumerates them for up to 8 nodes |

The price is that a run of up to four nodes waits for the user if one is destroyed and the others restart; after a total
outage the user has to start it anyway. In the simulator's random schedules, which are small clusters under up to 12
rounds of faults, 122 waits in 1,500 seeds needed the user, replacements and full disks included. An explicit
`--startup-timeout` keeps the old behaviour. The rule also covers a first start, where an emptied disk and a node that
had never started would otherwise begin again from zero.

The same count shortens the wait. A quorum that can spare two restarted nodes waits only for one failure timeout, since
a late node can still join at a checkpoint. With 14 of 16 local nodes resuming after an outage, tasks ran again after 4.6
to 4.8 s (three runs, busy machine); on separate machines the old rule had taken 30.3 s.

## The simulator's liveness check

The first check for this rule let the simulated user act whenever a node was destroyed, the others were a majority
without a node to spare, and some status named `--startup-timeout`. A second review found that too weak. The status comes
from the rule under test and could be left over from an earlier wait, and the check ignored four cases in which the run
must not wait: a quorum of agents that never restarted, half of the nodes with a trusted node 0, a checkpoint in the site's
etcd, and a first start with a node to spare. `absent_nodes.cpp` now restates the rule from the state files. All 757 waits in
10,000 seeds pass it, so nothing had been hidden. `wait-despite-site-etcd.patch` fails at seed 190, which passed the first
check. One case stays lenient: a restarted spare that rejoins the epoch of its state file still counts as untrusted.

## A second way to lose it, without a warning

A restarted node counted as caught up once any coordinator had admitted it. A deposed coordinator that was paused and
cut off believes in its epoch for another failure timeout after it wakes. It admitted the rolled-back node, which had
forgotten its promise, and the two then formed a quorum of trusted nodes at once. A coordinator now admits a node only
after a quorum of the other members has answered a round that began after the request, which costs one more pass over
the tree. A spare also ignores a plan that names an earlier start of its agent.

## The site's etcd could go back

With the site's etcd, a bare quorum may proceed, because etcd holds the newest record. One of 1,500 seeds of the
`rollback` schedule showed that it need not: a commit request timed out, was repeated, and then took effect after the
next checkpoint's. The transaction compared only the epoch. It now compares the previous record too.
