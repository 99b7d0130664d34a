# Reductions on the critical path

## Problem

At e575dee a blocking all-reduce in shared memory (M2) took 3.2 times as long as Open MPI's, and the small conjugate-gradient
solve (M8) 2.97 times. Each reduction built a request of closures, a map node and a hash slot for each message, and sorted its
values. Timed trials chose between the tree and all-gathers of radix 2 to 16.

Unless stated, the figures are from one virtual machine of 8 cores (AMD EPYC) with 8 nodes, in alternating runs. Its times drift by
20% within minutes, so only figures of one series compare.

## Result

Medians and ranges of three runs of 6 to 40 s. "Now" also has the other changes since e575dee, to spinning, transfers and
checkpoints. The ratios are times over Open MPI's.

| | Open MPI | e575dee | Now | Ratio before | Ratio now | Without checkpoints | Target |
| --- | --- | --- | --- | ---: | ---: | ---: | ---: |
| M2, us | 2.09 (2.08-2.17) | 6.75 (6.23-13.4) | 3.84 (3.59-4.17) | 3.2 | **1.84** | 1.65 | 1.25 |
| M2 over TCP, us | 52.5 (41.1-54.8) | 50.0 (35.1-60.3) | 40.0 (35.5-49.7) | 0.95 | 0.76 | 0.65 | 1.1 |
| `poisson 64 2000`, s | 6.20 (4.67-7.62) | 17.4 (15.6-19.3) | 10.8 (9.01-11.7) | 2.8 | **1.74** | 1.44 | 1.25 |
| `poisson 1024 8`, s | 14.1 (11.7-14.9) | 17.0 (16.8-17.9) | 15.6 (13.8-16.7) | 1.21 | **1.11** | 1.21 | 1.0 |
| Implicit `dunmere`, steps/s | 136 (135-137) | 121 (120-122) | 123 (122-125) | 1.13 | **1.11** | 1.03 | 1.0 |

An earlier series of shorter runs over TCP gave 1.41 before and 0.97 after. The large solve's ranges exceed its differences.

Much of the rest is background work, each piece of which stalls all nodes of a program that reduces often. In a timeline of
`poisson 256`, the start of etcd after the first second cost about 0.5 s, and each checkpoint about 40 ms.

## Roofline

Eight pinned threads that exchange one cache line each, with no runtime, in nanoseconds for an all-gather. Single runs:

| | Radix 2 | Radix 4 | Radix 8 |
| --- | ---: | ---: | ---: |
| As the ring writes: data, next header, header | 933 | 925 | 1,119 |
| Without clearing the next header | 787 | 891 | 762 |
| One line for each thread, which all others read | | | 793 |

So the exchange takes about 0.8 us with any pattern. Open MPI's median round is 1.7 us. Our mean round has three parts:

| Part | Microseconds |
| --- | --- |
| Three hops, with the wait for a partner that started later | 1.1 to 1.5 |
| The local path, from the last message to the next round's first | About 1; 0.5 on one node |
| Stalls: rounds of more than three times the median | 0.9 to 1.2; 0.2 for Open MPI |

Time stamps on node 0, in nanoseconds, over four runs before the last three changes below. Each includes 12 for its stamp:

| Step | Time |
| --- | --- |
| Return from `wait`, the wait log, and the comparison of the next launch | 130 to 200 |
| End of the fragment and release | 280 to 560 |
| `reduce` | 150 to 220 |
| `wait` until the event loop runs | 120 to 170 |
| The task | 90 to 150 |
| The contribution | 30 to 40 |
| Sending, three times | 70 to 90 |
| Receiving, three times | 75 to 90 |
| The fold | 160 to 190 |
| Leaving the event loop | 50 to 80 |

The profile of the local path is flat. Clock reads had 23% of it on one node, and no function has more than 4%.

## Changes

| Change | Alone |
| --- | --- |
| `AllReducer`: reductions are numbered, a message finds its state by index, and buffers are reused. Radix 2 replaces the trials | Median round 3.2 and 4.6 us to 2.4 and 2.5. Over TCP 37 to 36 us |
| The coarse clock times a call site with many short waits | One node: 527 to 512 ns, lower quartile of 15 runs on a loaded machine |
| A future holds two waiters without an allocation | The same: 512 to 499 ns |
| A fold dispatches on the type once | Not measured alone. With the two above, 8 nodes: 3.06 to 2.89 us, median of 15 |
| The balancer charges halos only with their share of the messages. It had expected to save the time of the dot products by merging tiles | Small solve: a mean of 6.88 to 6.43 s over 8 runs each, whose ranges overlap. Tiles moved in all 8 before, and still do in 5 |

5ec3965, which keeps a waiting node awake, gave as much as all of these: stalls fell from about 3.7 to 1.5 us a round.

## Options that lost

| Option | Figure | Verdict |
| --- | --- | --- |
| One stage in shared memory. The first guess was that one hop must beat three | Median round 3.5 us with radix 8, 2.6 with radix 4, 2.5 with radix 2 | Seven sends and receives cost more than two hops |
| Other patterns over TCP | Radix 2: 36 us; radix 4: 44; the tree: 59 and 78 | Radix 2 for all nodes that spin |
| One stage for long tasks, since a node in a task forwards nothing | Implicit `dunmere`: 134.9 against 134.2 steps/s | Not kept |
| Running short tasks and polling at each call while a reduction is open, so that issuing overlaps the hops | M2: 2.90 against 2.89 us. Small solve: 1.36 against 1.43 s, in ranges of 1.2 to 2.3 | Not kept |
| Clearing the ring's next header ahead of time; no fence after a send; one record for each poll; `pause` between polls; a mark in every 256th frame | 2.35 to 2.45 us against 2.40, medians of 11; 2.36 with all | Not kept |
| Replicating the wait log in packs of 8 MiB instead of blocks of 256 KiB. Before 5ec3965 the log cost 2.2 us a round | 3.53 against 3.55 us, medians of 7 | Not kept |
| A shared line for each node, outside the rings | It would save about 0.5 us of sending and receiving | Not built: a second transport, with its own wake-ups and flow control, that would still miss the target |
| Storing contributors and fold order with the fragment | | Not built: an index launch has one future on each node, which holds only that node's values, so there is nothing to resolve |

The rule is now: recursive doubling on at most 4 nodes, where it has no more hops than the tree, or if all nodes spin. One-core
machines never spin, so they keep the fitted tree, as they did after the trials. Separate machines with several cores and a slow
network now use recursive doubling, which was not measured again; [message-path.md](message-path.md) has 10.1 against 9.2 ms.

A round still allocates once, for the values of the list, and reads the precise clock in the event loop. A reduction over a
vector of single launches still creates a future for each of them on every node.

## The main job

The guess was that each node pays for 4,096 futures in every step, and that the time-step reduction stalls the run, because the
program is blocked in its `wait` for 37% of the time. The first is wrong, and the second does not follow.

- `coastal` reduces index launches: the time step every 20 steps outside transients, and the totals every 10. With 4,096 tiles on
  128 local nodes, all functions of futures and collectives had 0.23% of the CPU samples, or 5 us for each node and step.
- The `wait` takes the estimate of 20 steps earlier. It is where issuing stops once it is that far ahead, and the thread runs the
  issued tasks inside it. Only the idle column of `reprise explain` after `--profile` would show a stall.
- In the same profile, `OperationIssuer::link_entry_uses` and `DependenceGraph::apply_exit` had 6.9%.

The fitted tree put the nodes with the fewest peers at the top, so a slow machine that the balancer had emptied became a child of
the root. Such nodes now go to the bottom. This was not timed. Choosing inner nodes by slack, and fitting again after each
migration, were not built: three lagged reductions in 20 steps do not repay it, and the slow machines change within seconds. The
control tree is still fixed.
