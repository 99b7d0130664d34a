# Compiled schedules

## Problem

At e575dee the small ocean step ran at 0.91 of MPI's rate (G1), and M1, M3 and small halos over TCP were slower than in 0.3.0. The
guess was that interpretation was to blame: a replay derived its rounds again, and 176 of a node's 220 operations were transfers.

That guess was mostly wrong. Deriving rounds took 1.3% of the samples. The largest loss was that waiting nodes went to sleep.

Unless stated otherwise, a figure is the median of 2 to 4 alternating runs of 2 to 5 s, with 8 nodes on a virtual machine of 8 cores.
Its host was busy: MPI's own ocean step varied from 2.3 to 3.6 ms. Gains below 10% therefore rest on shares of `perf` samples.

## Sleeping nodes

A node slept after 1 ms of waiting, and at every wait once it had lost a third of any 20 ms. A burst of etcd or of a checkpoint
triggers both. The nodes' total wait for a core was then 290 ms a second, against 127 ms when they were bound and always spun, while
all background threads together need 75 ms. We infer that the kernel wakes a node on its waker's core.

| | M1, us | M3, us | G1 without declarations, ms |
| --- | --- | --- | --- |
| MPI | 1.17 | 107 | 3.15 |
| e575dee | 4.47 | 171 | 3.74 |
| Bound to cores | 2.39 | 153 | 3.34 |
| Always spinning | 2.33 | 139 | 3.15 |
| Both | 1.58 | 158 | 3.10 |
| Both, without `sched_yield` | 1.97 | 155 | 3.08 |

These runs lasted 1 to 3 s, so start-up and the first checkpoint inflate them. The kept change spins for 50 ms and judges contention
over 100 ms. With it, and in longer runs, binding gained nothing (M1 1.93 against 2.00 us), and nor did removing the test for
contention (1.98 us).

## Each change

| Change | Gain by itself | Kept |
| --- | --- | --- |
| Longer spinning | Above | Yes |
| Socket calls no longer count as a batch's time. They had shrunk the batch to one operation, so each send had its own frame. A fixed poll interval replaces the paced one | A halo over TCP: 25.9 to 23.9 us | Yes |
| One check of held frames for each batch, not two | M1: 1.81 to 1.85 us, which is noise | Yes |
| Gathering straight into the peer's ring | Stencil of 128 and 512 cells a side: 3.22 to 3.06 s and 3.43 to 2.81 s. Ocean: 3.5 to 3.2 ms | From 512 bytes on |
| The same for every size | Patterns of 16-byte messages: 9 to 15% slower, in single runs | No |
| Stored rounds | `RoundSchedule` falls from 1.3% to 0.3% of the ocean's samples. A ring of empty tasks over TCP: 17.0 to 16.3 us | Yes |
| Joined transfers | Operations: `coastal` 0.51 times as many, `dunmere` 0.79. All-to-all: 57 to 26 us a round; spread: none. The ocean's overhead fell from 0.42 to 0.34 ms in two runs of four, but so did the time of its kernels | Yes |
| An exponential search for an expected transfer | Spread: 30 to 21 us, with overlapping ranges | Yes |
| The writer prefetches its next record, after the fence | M1: 1.79 to 1.38 us, and 1.92 to 1.75 in 9 runs. Stencil: 4.09 to 3.77 s in 7 runs | Yes |
| One strided copy zeroes the ghost cells of a work array | Its planning falls from 0.6% to 0.45% of the samples | Yes |
| The reader prefetches 4 KB instead of 448 bytes | Stencil: 3.74 to 3.61 s, which is noise | No |
| Frames of 1 KB skip the ring's small segments | Stencil: 3.74 to 3.10 s, but 3.89 to 4.09 in 7 further runs. It costs 120 KB for each peer | No |
| A full window reopens by a third, not a sixteenth | None | No |
| A window of 1,024 operations | Spread: 21 to 17 us. M1: none | No: its cost for many tiles was not measured |

## The stored schedule

| Option | Verdict |
| --- | --- |
| Store rounds with a recording | Not built. A fragment is two launches of the ocean, and a round depends on up to 8 later rounds |
| Compute them when a trace is linked | Not built. The last operations of a trace get their rounds from the next trace, and a trace of the main job is only one or two steps |
| Keep what the derivation gave, once two occurrences agree | Chosen. It takes 2 bytes for each operation, and cannot differ from the derivation's steady state |

The frames of one of 8 nodes over TCP, with derived rounds and separate transfers, and then with stored rounds and joined transfers:

| | Before | After | Operations with a stored round |
| --- | --- | --- | --- |
| `coastal --refine 2 --tiles 40 --steps 3000` | 13,047 | 13,095 | 12%; 46% were in linked traces |
| `dunmere --tiles 64 --steps 300` | 5,016 | 4,982 | 75% |
| The spread pattern | 106,807 | 106,444 | 46% |

A schedule is first used in about the sixth occurrence of its trace, which explains the shares in these short runs only in part:
we did not find out why `coastal`'s is so low. Frames were not counted on separate machines.

## Which transfers to join

The plan was one operation for each round and peer. The fields of an ocean round are first read by different launches, in different
fragments. Sending them together would either send for a launch that has not been compared, or make the first task wait for the last
producer. Joining across peers has neither problem: the sends of one tile follow one task, and the receives of one access precede one.

One message for each index launch and peer would cut the overhead of M6 several times. It was not built. It makes a tile wait for all
boundary tiles of its peer, both ends would have to agree on it without knowing the tasks' durations, and G1 comes first.

The issue limit counts each joined message. Otherwise `coastal` would issue twice as many steps ahead, and a tile map would apply later.

## A deadlock of held frames

`limit_open_gathers` could close a cycle. Node 0 stopped issuing until a gather was complete. Node 1 had a larger limit, issued on, and
held its part for a send that needed one of node 0's later tasks. Only the probe after 2 s ended that. A gather now counts as used at
the next position. The test for it hung before that change.

RESULTS
