# Failure detection

**Problem.** Detect a crash, pause or partition within seconds at 1,000 nodes, when a message costs 0.2 ms of CPU on a
one-core machine and a step takes 4.7 ms. A busy core or a long task must not count as a failure.

The figures in this table are calculated for 800 nodes and one heartbeat per 1.25 s, not measured.

| Option | Cost | Verdict |
| --- | --- | --- |
| Heartbeats or etcd leases to one node | 160 ms per interval on that node | The whole run waits for it |
| Gossip with random peers | Even, but keeps opening connections, and cannot aggregate | Commits would need a tree anyway |
| A tree of fan-out 8 | 1.8 ms per interval on 100 inner nodes | Chosen. It also carries commits, progress and the exit |
| Heartbeats from the program's threads | Would notice a suspended program | A starved thread looks dead. The agent asks the kernel (`waitid`) instead |

With independent timers, those 100 bursts would fall into different steps of a tightly coupled run: up to 180 ms per
interval, or 14%. Children therefore tick when their parent's heartbeat arrives, which puts all bursts into a few steps.
The gain has not been measured on separate machines.

**No false failures.** Silence is counted in the observer's own ticks, so when the machine stalls, the observer does not
wake up to find all its peers overdue. The agent's thread never waits for an fsync, for etcd or for the reader of standard
output; each has a thread of its own.

Measured with default timeouts on a machine that other work had already overloaded: 60 computing nodes confined to 2 cores
ran `dunmere` for 80 s with no recovery, and so did 3 nodes during one computing task of 140 s. 1,000 nodes with sleeping
tasks on 32 cores ran for 48 s with none.

**What the tree cannot see.** A cut between two workers that are not neighbours in the tree stops the data and no
heartbeat. The transport therefore reports unreachable peers. A closed connection restarts the epoch, and only a second one makes the
suspect a spare. A machine that has not answered for a failure timeout becomes a spare at once. So does a silent node
if it missed its neighbour's heartbeats too, which a paused node does not. The first version waited for two timeouts and
for the second failure, and took 22 s. The price of the change is that a cut which heals during the election can cost a
worker for 5 minutes. The report is delayed by half a timeout, because a crash also
breaks connections and must be counted as a crash, or a task that always crashes would never end the run.

## What an agent costs in the steady state

85 `reprise node` processes on one busy machine, 5 of them spares, with the 10 s timeout and no checkpoint. The figures
are per second, from `schedstat` and `ss` over 20 s, in two alternating runs of each version.

| Process | CPU ms before | After | Wake-ups before | After | Packets, unchanged |
| --- | ---: | ---: | ---: | ---: | ---: |
| Agent of a leaf | 0.9-1.0 | 0.2-0.3 | 12-13 | 2.2-2.4 | 2.4 |
| Agent with 8 children | 1.2-1.3 | 0.5-0.6 | 16-17 | 5-6 | 22 |
| Background threads of their programs | 0.04-0.07 | 0.01 | 4 | 0.3 | 0 |
| Agent of the coordinator | 1.9-2.0 | 1.7-2.2 | 19-20 | 17-20 | 33 |
| One etcd member | 13 | 8-11 | 300-316 | 153-172 | 32-36 |

The heartbeats were not the main cost. Every program reported its progress four times a second, at times that were not
aligned between nodes, and each report woke three threads. Nodes other than rank 0 now report every 5 s. etcd runs with
one Go thread, and commits its database every 5 s instead of 100 ms; a lone idle member went from 129 wake-ups a second
to 97 with the first change and to 59 with both. It remains the largest cost, so large runs should have 5 spares.

Left as they are: at 305 nodes a checkpoint costs each agent some milliseconds, partly for decoding the whole manifest,
which is little once a minute. An election in which a node is absent waits at least a quarter of the failure timeout,
2.5 of the 4.0 s measured at 800 machines, so that a node that is only cut off from its neighbour can still answer.

## The outcome must follow the tree too

In one of 10 runs on 800 machines, about 350 agents never learned that the run had finished. The coordinator sent the
outcome to every agent directly, over new connections, and waited one failure timeout. An inner node of the tree got it
and exited; its children had not, took the closed connection for a failure, and waited for a quorum that had gone. Every
agent now also passes the outcome to its neighbours before it exits. A test with a cut between the coordinator and a
grandchild hangs without that and passes with it. The fix has not run on 800 machines.

## One minimum for all sizes

Above 64 nodes the minimum timeout was 1.5 s instead of 1 s, because more nodes have more outliers. But they have more true failures in the same proportion, so the balance
of the two does not depend on the size. A process on each of 186 to 500 one-core machines woke every 50 ms during seven runs of `coastal`, for 90 machine-hours in all. It was late by more than 0.15 s three times,
and at most by 0.22 s, although hosts stole up to 44% of some cores. The minimum is now 1 s wherever a node has a whole core, which saves 0.5 s in each silent failure.

That sample does not show the network's delays, and cannot exclude one stall of a second in a few machine-days. A heartbeat that is a third of a second late still raises the timeout.
