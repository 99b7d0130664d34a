# Compiled schedules

## Problem

At e575dee the small ocean step ran at 0.91 of MPI's rate (G1), and M1, M3 and small halos over TCP were slower than in 0.3.0. The
guess was that interpretation was to blame: a replay derived its rounds again, and 176 of a node's 220 operations were transfers.

That guess was mostly wrong. Deriving rounds took 1.3% of the samples. On 8 cores, the largest loss was that waiting nodes went to sleep.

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

A schedule is first used in about the sixth occurrence of its trace, and these runs were short. We did not check whether that alone
explains `coastal`'s low share. Frames were not counted on separate machines.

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

## Results

Time over Open MPI's on the 8 cores, from 2 or 3 alternating runs, all shorter than 10 s. MPI's `dunmere` ran once.

| | 0.3.0 | Now | Target |
| --- | --- | --- | --- |
| M1 | 2.24 | 1.41 | 1.0 |
| M3 | 1.26 | 1.10 | 1.03 |
| M4 | 0.68 | 0.65 | 1.2 |
| M5: 256 bytes, 100 us, 1 MiB | 1.03, 1.37, 1.31 | 0.88, 1.15, 1.31 | 1.1 |
| M7, explicit and implicit | 1.05, 1.07 | 1.03, 1.02 | 1.0 |
| M8, the stencil with 128 and 4,096 cells a side | | 1.37, 1.15 | 1.25, 1.0 |

On an idle machine of 32 cores, before transfers were joined, M1 was 1.17 and M3 1.06, against 1.29 and 1.08 at e575dee. METG was not
searched again. What remains of M3 matches the background work, each piece of which stalls the ring. In milliseconds of CPU a second:
etcd 25 to 35, the agents 30 to 35, and the programs' other threads 12.

**G1 is missed, and no gain is shown on 16 cores.** `compare_ocean.py` gave 0.82 (0.79-0.84) at deaa979, and 0.73 (0.72-0.80) without
declarations. Shorter runs an hour earlier gave 0.87 (0.72-0.93) for e575dee, and 0.91 (0.75-1.00) with stored rounds. On 8 cores the
version without declarations came close to MPI in one series, 2.77 against 2.73 ms, and took up to 4.4 ms in the next. We have no profile
of 16 cores. On 8, before transfers were joined, in milliseconds a step:

| | Kernels | Copies | Other work | Background | Waiting |
| --- | --- | --- | --- | --- | --- |
| MPI | 1.97 | 0.24 | 0.29 | 0 | 0.86 |
| Without declarations | 2.08 | 0.28 | 0.45 | 0.09 | 0.67 |
| The same, static and without checkpoints | 1.96 | 0.27 | 0.41 | 0.02 | 0.88 |
| With wavefronts, the default | 2.37 | 0.44 | 0.64 | 0.12 | 0.83 |

At this size, strips slow the kernels, and write-discard zeroes the ghost cells of work arrays in every call.

A replayed empty task takes 64.8 ns against 0.3.0's 61.9 on the idle machine, in 9 runs each, and was slower in most series on the busy one.
One branch instead of three for a single node, added afterwards, gave 77.5 against 73.7 ns there. An analyzed task takes 433 against 432 ns,
another node's launch 8.1 against 7.6 ns, and a subset that is used once 1.42 against 1.33 us. The last two differ by less than their ranges.

Callgrind, with the clock slowed 100 times to keep batches long, then counted 911 instructions a task against 0.3.0's 880 (`stencil`, 800 tiles,
100 steps, warm-up included), and 7,678 against 7,409 for a subset used once. An issue loop without rounds, an early return in
`History::find_conflicts` and fewer reloads gave 889 and 7,602. Branch hints in the scheduler and hoisted loads in retirement gained nothing.
