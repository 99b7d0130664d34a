# Hiding message latency

## Problem

With one tile for each node, `dunmere` has 4 halo rounds on its critical path. Running the oldest ready task first puts
all 18 tracer tasks before the next step's solver, and then leaves the solver's waits empty. Each tracer also sends its own
messages. On one machine with 16 nodes that gave 142-155 steps/s against a bound of 192.

## What the machines do

A plain-socket program with 6 peers on 16 one-core virtual machines (one-way latency 1.0 ms), 1,000 to 2,000 rounds:

| Experiment | Mean round | Median | p99 |
| --- | ---: | ---: | ---: |
| 300 bytes, blocking | 2.0-2.5 ms | 1.5-2.1 | 8-17 |
| 2,000 bytes | 2.0 | 1.4 | 19 |
| A one-byte message to a late peer after 4 ms | 2.1-2.2 | 1.5 | 17-21 |
| A busy loop at idle priority, to keep the virtual CPU awake | 7.9-8.2 | 6.3 | 30 |
| A fixed computation after sending | 3.7-3.8 | 3.0-3.4 | 12-16 |
| The same, with a sleep of 100 us before it | 3.6-3.8 | 2.6-2.8 | 22-23 |

Two guesses were wrong. The slow rounds are not delayed acknowledgements, since extra traffic does not shorten them. Nor
are they the wake-up of an idle CPU: a busy virtual CPU makes every round 4 times slower. Moving packets evidently needs
the same physical core as the guest, so computing overlaps communication only in part, and what counts is the number of
messages. A short sleep after a send helps the median but not the mean, so we left it out.

## Design

A node ranks the operations in its window by the path that follows them, with a message counting as 16 tasks. It cannot
see remote edges, so it assumes symmetry: what it sends from a field is needed when it next needs a receive from that
field. Ranking the window rather than a trace covers fresh analysis too, and needs no notion of a period. The pass is
paced to 0.5% of the time.

Messages with slack wait for a critical one to the same peer. If none comes in time, the hold is halved, so a wrong guess
cannot keep costing.

## Steps

`dunmere`, 16 tiles on 16 virtual machines, steps/s. Single runs unless a range is given; the noise is about 2 steps/s.

| Version | Steps/s | Frames to a neighbour for each step |
| --- | ---: | ---: |
| Baseline commit | 44.8 | |
| Ranks | 45.8-46.6 (46.4-47.5 with ranks off) | 6.2 (6.7) |
| Longer, adaptive holds; the diagnostic sum travels with other messages; the awaited future no longer outranks everything | 47.7-49.7 | |
| A send is ranked by its receiver, not by its producer's other successors | 48.3-51.4 | |
| Hand-tuned baseline | 55.0-60.3 | 4 |
| Per-library baseline | 30.7-34.9 | 6 |

Ranks alone gained nothing on these machines: holds were limited to 16 times the cost of the `send` call, which is only
30 us of a message's real cost, so they expired. On one machine, where overlap is real, ranks (together with the launch-path changes, which are negligible here) took the same workload from
142-155 to 176-179 steps/s, and the implicit solver from 94-102 to 121-127 (hand-tuned: 136-139).

## What is left

A timeline shows the intended order and 4 flushes to each neighbour. Two differences from the hand-tuned code remain. It
double-buffers the fluxes; the task stream does not, so 10 tasks must run between two steps' solvers, all in the first
wait. And it merges the two reductions into one. Renaming fields would remove the first, but a write must keep the
elements that it does not assign, so every rename would be a copy; it is not built.

Running a neighbour's tasks redundantly to remove a round was estimated and not built. One round needs 3 tasks for each of
6 neighbours, 2.25 ms, plus their whole tiles instead of halos; the round itself costs about 2 ms.

With the implicit solver on the virtual machines all versions are within noise (15.4, 14.6, hand-tuned 15.6, per-library
13.5 steps/s): the blocking sum in each iteration takes nearly all of the time.

## Cache locality

With many tiles on a node, both program order and rank order sweep all tiles for each phase, so a task finds its data
cold; the hand-written code runs a tile's three tasks in a row. A task that another task has made ready now gets a bonus
of 7 on its rank, newest first. Two alternating runs each on a busy machine: `coastal` at 2.1 million triangles went
from 36.3-39.5 to 38.5-41.1 steps/s on 16 nodes and from 59.0-60.6 to 61.0-63.4 with 16 workers. `dunmere`, whose tasks
touch little data, did not gain (3.80-3.87 to 3.76-3.84). Ranking only on nodes that sometimes wait, to save the 0.7% that
the pass costs, showed no gain either and was taken out again.

A window of 32,768 operations instead of 8,192 did not help either (3.85 against 3.80-3.82 steps/s). A timeline of
`dunmere` at 800 tiles on 16 nodes shows why: the nodes do not wait. On the critical path, 95.2% is tasks, 4.0% is
scheduling and polling between tasks, whose records have left the cache, and 0.2% is messages in flight.

## At 800 machines

The figures are in [figures-of-0.2.0.md](figures-of-0.2.0.md#separate-machines). Reprise has 0.89, 0.87 and 0.86 of the
hand-tuned rate on 16, 64 and 200 workers, but the first runs on 800 gave 0.66, at 14.6 steps/s.

The first guess was the checkpoints, every 5 s. It was wrong: a run without them gave 15.6 steps/s. A profile showed one
machine with 3.05 times the mean busy time and 88% of the critical path, mostly in issuing. With that machine as a spare,
Reprise ran 2.3 times as fast, the hand-tuned baseline 1.9 times and the per-library one 1.3 times. Why the machine was
slow is not known; it had the same processor model as the coordinator. That led to [slow-workers.md](slow-workers.md).

The remaining ratio of 0.77 is below that on 200 workers. The one cost that grows with the run and that the baselines
lack is issuing: each node goes through 29,600 launches a step. Issuing and the program were 1% of the critical path on
200 workers and 33% on 800, but the second profile covers only the last 70 ms of the run. `--launch index` would test
this, and was not run. With `--tracing off` the rate is 25.6 steps/s, against 33.0.

One run ended with about 350 agents that never received the outcome. The one that was inspected was in the state
`recovering`, because a neighbour in the agent tree had exited. The coordinator did not wait for its 10 s timeout. It stops
waiting for an agent's farewell as soon as it loses the connection, without sending the outcome again, which would
explain this; the cause is not confirmed.

## A model of the machines

Before changing the runtime again, a stand-alone program ran the pattern of a step (4 rounds on a hexagonal grid, 4.6 ms
of computation, a reduction with a lag of 2 steps) on 196 virtual machines. Steps/s, two runs each:

| Halo exchange, with no reduction | Hops and frames for each step | Steps/s |
| --- | --- | --- |
| Directly to 6 neighbours | 4, 24 | 51.3, 55.3 |
| Along two axes in turn, forwarding the diagonal | 8, 16 | 38.0, 41.2 |
| Along three directions in turn, whose sums reach the other three | 12, 12 | 35.1, 37.3 |
| Every other round, running the 6 neighbours' solver tasks redundantly | 2, 36 | 35.1, 36.3 |

So "what counts is the number of messages" was only half right: forwarding saves frames and loses more in hops.
Redundant execution saves hops, but needs 18 peers and twice the computation. Four direct rounds are the best of these,
and the hand-tuned code already has them.

Computation does not overlap a round at all. On 64 machines an empty round takes 2.5-2.8 ms, and one with 2.5 ms of
computation 6.1-6.3 ms. Sleeping for up to 1.5 ms after the sends leaves that mean unchanged (5.7-6.4 ms) and only shortens
the stalls, which is how a quota on the processor time of the guest and its network threads would behave. UDP, Reno instead
of BBR, real-time priority, huge pages for the heap, polling less often and spreading the tracers evenly over the rounds
made no difference beyond the noise of 5%. `sched_yield` between tasks gained 6% in this program and nothing in the runtime.

| Reduction, on 64 machines, 6 runs | Steps/s |
| --- | --- |
| None | 57.1 (52.4-61.9) |
| A tree of fan-out 8 | 53.2 (51.9-54.9) |
| Inner nodes on the edge of the grid, and different ones for each direction | 54.9 (51.7-58.5) |
| Leaves attached to a neighbour, their messages inside the halo frames | 56.8 (53.4-59.9) |

Fan-outs of 3, 6 and 10 were equal on 196 machines (48.4-50.2).

## Holding frames without a timeout

A timeline of 196 machines showed 4.9 to 5.7 frames to each neighbour for each step, not 4. Whenever a stall outlasted
the hold of at most 10 ms, the tracers' halos left alone, and the halving of the hold made the next time worse. The timeout
existed because the carrier might depend on the held message. Program order settles that without a guess: no operation
depends on a later one, so while an operation before the message's consumer is unfinished, the node is not waiting for a
reply to it. The hold is now limited only by a large multiple of the cost of sending, and is decided for each peer.

The same timeline showed the slowest machine running two rounds back to back, since its neighbours were a round ahead. It
now sends both in one frame if the second needs only a few tasks.

The program's wait for the budget ends with the broadcast that also releases the solver, so issuing the next step (0.6 ms
at 800 tiles, with cold caches) came just before the most critical tasks. Issuing now yields to them while enough is in flight.

## Fitting the tree to the halos

At the 16th collective, and whenever their number has grown 16-fold, the nodes report to whom they send most. Node 0 picks
a dominating set of that graph; the other nodes, about four fifths, become leaves of a neighbour. A leaf's value leaves with
the halo that precedes it, which waits for the one task that computes it, and the result returns with any halo before its
first consumer. That consumer's position must be the first on any node, or a program whose nodes differ could stall for
the whole hold, so the launch path records it. Choosing inner nodes by measured load was the alternative; it needs noisy
timings, and gained half as much in the table above.

`dunmere` on 64 machines, 300 steps, alternating runs, mean steps/s. The noise of a mean is about 1.5.

| Comparison | Without | With | Hand-tuned in the same series |
| --- | --- | --- | --- |
| Holds by program order, 3 runs | 49.5 | 50.4 | 56.5 |
| Two rounds in one frame; series of 3, 4 and 6 runs | 50.4, 51.5, 47.9 | 53.1, 50.1, 50.8 | 56.5, 53.9, 49.7 |
| A reduction counts as 6 messages in the ranks instead of 3, 3 runs | 53.0 | 53.1 | 56.5 |
| The fitted tree, 6 runs | 48.9 | 50.8 | 49.7 |
| Its messages wait for halos, 6 runs | 49.5 | 50.8 | 49.7 |
| **Everything**, 5 runs | 47.9 (45.2-53.0) | 53.3 (51.2-55.2) | 56.2 (54.9-58.2) |
| Everything, implicit solver, 2 runs | 9.3-9.9 | 11.7-11.9 | 12.5-14.3 |
| Everything, 10 tiles a node, 10% of them hot, 3 runs | 10.0-10.3 | 10.7-11.6 | 11.9-12.3 |

No single change exceeds the noise; the frame counts are exact. An inner node of the grid sent 31 frames for each step,
then 25, and now 24; a node with children sent up to 43.5 and now sends 27.

What is left is the runtime's own processor time: 0.85 ms for each step against 0.09 ms for the hand-written code, although
a step has only 160 operations. It is spread evenly, with no function above 80 us, and nearly every access misses the cache:
a function that touches one line takes 130 ns. Describing a strided halo as one segment, storing a halo's copies contiguously,
prefetching an operation's inputs when it becomes ready and ranking a third as often did not visibly change it (0.9 ms before).

## At 800 machines again

Another 805 machines, none with more than 1.34 times the mean busy time. Three alternating runs of 400 steps:

| | Steps/s |
| --- | --- |
| Commit c7a8e9b, a checkpoint every 5 s | 31.9, 32.1, 31.5 |
| With the changes above and [cheaper issuing](issue-cost.md), the same | 38.7, 39.4, 39.5 |
| The same with no checkpoint in the run | 42.3, 40.7, 38.0 |
| Hand-tuned | 43.7, 40.9, 39.0 |

The gain is 23% here and 11% on 64 machines. The guess that issuing explained the gap at 800 was mostly wrong: it takes
about 0.5 ms of a step of 31 ms, so the third of the critical path in the earlier, very short profile was not typical. On 196 machines `--launch index` was no faster than single launches (33.6 against 35.6 steps/s, one run each).
The runs followed each other with no delay, so the agents that missed the outcome did not recur in any of them.

## A field that every node reads

In that series Reprise's median step equaled the hand-tuned one, but its 99th percentile was 60 to 102 ms against 46 to 65,
and a dump step took 2.3 times the median. The dump was the wrong suspect. Every 100th step, and so every dump step too, one
task rewrites the forcing, and its home sent it to 799 nodes, one frame each. The hand-written code computes it on every node.

| Option | Verdict |
| --- | --- |
| Holders supply copies, in a tree that the analysis derives | Not built. Relays would have to analyze other nodes' tasks, and "only homes supply data" keeps validity simple |
| Route through the reduction tree | Not built. Its root would carry every byte of an all-to-all exchange |
| Always use one route for a pair, so that frames stay in order | Not built. A neighbour that is first reached in such a burst would keep the detour for its halos |
| One relay for each source in each group of √nodes nodes, for bursts of more than 32 small frames | Chosen |

Messages may arrive in any order, so only the probe of a blocked node was affected: its reply could overtake a relayed frame,
and the missing message then looked like a divergence. The reply now counts the relayed frames.

Reading that path showed a leak too. The home recorded each frame until its peer returned credit, and a node that only
reads the forcing never replies: 25 MB on node 0 by step 200,000. The records are now merged into at most 33 for each peer.

A third set of 805 machines had a slow one, which every run replaced, so each rate covers only the last 110 to 180 steps:

| | Steps/s | 99th percentile, ms |
| --- | --- | --- |
| Without relays | 42.0, 39.6, 37.6 | 140, 253, 139 |
| With relays | 42.5, 41.5, 45.9, 43.2 | 66, 69, 81, 106 |

The slow steps shrank, but I had expected the relays to close the whole gap to the hand-tuned code, and they did not. With
the slow machine as a spare for both, three pairs of runs gave 42.3, 40.0 and 40.8 steps/s against 44.9, 42.2 and 42.6.
With it as a worker for both, they gave 32.8, 34.1 and 32.2 against 38.2, 31.1 and 36.8.
