# Balancing a run that is bound by latency

## Problem

On 100 machines of 8 cores, node 0 had 5.3 times the mean task count of `coastal --refine 6 --tiles 4096`, and the first 35 s ran at half the later rate. A step took 7.6 ms, of which tasks explain 1.7.

## Method

The load windows of a local run at `--refine 5` gave the real tile graph: 25,196 arcs, and 868 dry tiles of 4,096. A variant of `reprise-step-model`, which is not in the repository, ran the real balancer on it for 8,000 steps,
with 100 nodes of 8 workers and the recorded machine speeds. A step costs a node an eighth of its tasks (0.41 ms for a wet tile, 0.02 for a dry one), 0.4 ms for each peer, 12 us for each cut arc and 0.3 ms besides. A hop takes 1.5 ms.
A migration costs 10 ms for each tile at both ends, and 20 ms on each affected node. **These costs are estimates, and such a model has [overrated a policy twice](balancing-machines-with-bursts.md).**

It reproduced both symptoms without fitting. In one seed the first partition came after 15 s, and gave node 0 195 tiles. In most others it never came.

| Cause | Change, for nodes that wait for a high latency |
| --- | --- |
| A dry tile weighed a tenth of a wet one, and the lowest tile numbers are dry | A tile counts at least as the mean tile times the squared wait share |
| The time of messages was divided by the 8 workers, although one thread at a time handles them. So 11 peers seemed hardly worse than 5 | It is divided by fewer workers, the more the nodes wait |
| The trigger waited until the lost time equalled the cost of the migration, which the collected dry tiles made 2.3 s. A small diffusion often came first, after which the map was no longer the initial one | In the first 16 windows, the partition is preferred, and is due if 20 s repay it |
| Nothing stood for the root's unmeasured work | Node 0 counts as up to 1.5 times slower |
| Windows of 0.15 s mostly show bursts | After the start they last up to 0.6 s |

## The maps

Mean and maximum over the nodes, after the first migration of one seed. Halo bytes are estimated from the sizes of the accesses.

| | Peers | Tiles | Work, ms | Halo, KB | Tiles with a remote neighbour |
| --- | --- | --- | --- | --- | --- |
| Blocks | 5.8, 11 | 41, 41 | 13.4, 16.8 | 145, 207 | 26.7, 36 |
| The former balancer | 5.3, 8 | 41, 195 | 13.4, 16.0 | 121, 163 | 20.0, 30 |
| Now | 5.3, 8 | 41, 56 | 13.4, 17.6 | 125, 161 | 20.5, 27 |

Node 0 gets the dry corner again, now with 54 tiles and 2 peers, which is the least load of all.

## Results of the model

Means of 10 seeds; the last column is one run. Differences below 2% are noise.

| | Steps/s | First migration | Migrations | Most tiles on a node | Steps/s on equal machines |
| --- | --- | --- | --- | --- | --- |
| Static | 77 | | 0 | 41 | 129 |
| The former balancer | 93 | 8.1 s | 3.6 | 84 | 128 |
| **Now** | 101 | 1.6 s | 5.3 | 64 | 166 |
| Without longer windows | 101 | 1.7 s | 7.9 | 73 | |
| With messages divided by all workers | 99 | 2.1 s | 3.2 | 63 | 127 |
| With migrations 3 to 5 times as costly; the former balancer then | 96; 90 | 3.7; 9.6 s | 3.3; 2.4 | 64; 79 | |

In an earlier form with 97 steps/s, the rate was 93 without the 20 s, 92 without the preference for the partition, and 97 without node 0's factor. Without the least weight of a tile it was 99, with up to 103 tiles on a node.
**So that weight and node 0's factor gain nothing in the model,** which has no checkpoints, outputs, recoveries or coordinator. They are there for those.

Scotch's quality strategy, an imbalance of 10%, more risk aversion, a longer memory and a lower price of peers in the diffusion each changed the rate by 2% or less.
Emptying node 0 was not tried: it chooses the scheduler for all nodes from its own tasks.

On one-core machines, `reprise-step-model` gives 126.6 against 126.1 steps/s for 64 of them, and 110.6 against 107.9 for 200. It has 8 seeds, and does not reproduce the 138 migrations of a real run on 200.

With the speeds of machines with much steal time (`busy-host-speeds.txt` of 54ac163e), and 8 to 32 seeds:

| Steps/s; tiles moved | Before | Now | Without longer windows | Without the least weight |
| --- | --- | --- | --- | --- |
| 100 nodes of 8 workers | 68.7; 3,434 | 75.6; 3,370 | 75.5; 3,693 | |
| 64 of one | 112.8; 482 | 110.3; 382 | 111.8; 480 | 110.8; 385 |
| 200 of one | 94.5; 1,452 | 91.0; 1,147 | 92.7; 1,437 | 92.6; 1,186 |

**Noisy one-core machines lose 2 to 4% in the model,** for a fifth fewer moves. Static blocks give the 100 nodes 31.7, so following the speeds pays. They still migrate 19 times in 105 s, and end with up to 94 tiles on a node, against 184 before.

The local figures of docs/performance.md were not measured again, since the machine was overloaded. A low latency gets only the correct samples, the rule below, and the sum of the busy times of merged windows.

## A restored map

A recovery starts a new balancer. If its map is not the initial one, Scotch now waits for 16 windows. Diffusion still runs, since a replacement may have another speed.

## Tests

The cases of `balancer_test` with `LatencyBound`, `HighLatency` or `RestoredMap` in their names.
