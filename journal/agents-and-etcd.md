# Elections, and what etcd is needed for

**Problem.** Any node may fail, etcd's hosts included, and no disk is trusted after a restart. The design gives election,
epochs and commit records to etcd, and adds a fallback: every node fsyncs the commit record, and after the loss of etcd's
quorum a majority of the nodes founds a new cluster.

**Observation.** The fallback is safe only if every epoch contains a majority of the nodes and every acknowledged record
reached one. Otherwise three nodes that kept etcd alive could acknowledge checkpoints while the other five founded a
second cluster from an older record. Once that holds, the promises of a majority fence old epochs without etcd. So there
is one election path, in which the etcd claim is skipped when etcd has no quorum, and not a second, rarely run one.

| Option | Result |
| --- | --- |
| Start 3 or 5 members, wait for their election, then start the program | Not built. Every run, and so every test, would pay for etcd's start |
| Form epoch 1 from the promises, and start etcd after 1 s or for the first commit | Chosen. `reprise run --nodes 3 -- echo hi` takes 0.065 s, and a 60,800-task stencil on 4 nodes 0.134 s (busy machine) |
| Bootstrap all members together | Not built. Learners are needed anyway for replacements, so it would be a second way to add members |
| One founder, then learners | Chosen. In one local run the founder served after 0.44 s, and the third member had connected after 0.81 s |
| Restart the programs when etcd is refounded | Unnecessary: the coordinator still holds its promises |

Costs of the choice: a run cannot shrink below a quorum of its nodes. Counting exactly half with node 0 as a quorum lets a
two-node run lose node 1 and a four-node run lose two. For local runs the launcher also replaces suspended agents when
the quorum depends on them.

**Start-up at 1,000 local nodes.** A run of one stencil step took 5.8 and 6.4 s from start to exit while about 20
other threads were runnable on the 32 cores, and 18 to 32 s at a load average of 90 to 200. It uses 85 s of CPU time. The serial part is
the launcher's 2.7 s, of which 2.2 s are in the kernel for `fork`. I had guessed that encoding 1,000 addresses for each
agent dominated; encoding them as strings changed the launcher's total only from about 2.9 s. An agent has 2.7 MB of
private memory, and the coordinator 12 MB. Forking agents without `exec` would save the 16% spent in the dynamic linker.

**Rolled-back disks.** A restarted agent may have forgotten a record and cannot know it. Options: count it anyway (it can
outvote the only node that has the record); never count it (a total outage with one destroyed machine could never be
resumed); count it after a timeout. The last is chosen, with no wait at all when every node is present.

A fourth option is to proceed only with a quorum that remains one without any single restarted node. It is safe against
one rolled-back disk, but three nodes could then never resume after an outage that destroyed one, nor four without node
0, although a majority must suffice. No rule can have both: two nodes with equal state files look the same whether the
third was destroyed, or went on with one of them, whose disk was then rolled back. At first the condition therefore
decided only whether the recovery carried a warning. It is now the default: see [absent-nodes.md](absent-nodes.md).

**Mistakes found on the way.**

- With `--resume`, any majority could proceed after the start-up timeout, empty disks included. One wiped node, one node
  that had left early and one that booted late then resumed before the last acknowledgement. Empty disks now count only
  when every node is present.
- The state file was replaced through a temporary file, so one full disk would have blocked every acknowledgement. It is
  now two files with reserved space, overwritten in turn.
- A new etcd cluster was always founded on the first host, which loops forever if etcd cannot start there. Hosts are now
  ordered by their failures.
- To ignore a disk left over from another run, elections trusted the run id of the first agent that had not restarted.
  The simulator lost an acknowledged checkpoint that way: a candidate paused while forming epoch 1, the others ran under
  an id of their own, and it woke up as the first such agent. An id now counts only if a quorum of such agents has it.
- A lasting cut between a parent and its child in the tree restarted the same epoch layout forever (found by the
  simulator). A node that is silent but answers the candidate now counts as a link failure.
- The simulator showed that a directory that exists need not be durable, because its creator may have been killed before
  the fsync.
