# The cost of issuing a step on one of 800 nodes

## Problem

In `dunmere --tiles 800` on 800 nodes, a node issues 29,600 launches a step and runs 37 of them. Issuing was a third of
a critical-path profile on separate machines, where tasks and messages evict the caches between two steps. The S2
benchmark hides this: its 77 KB of predicted launches stay in the cache, and it has no futures.

## Measuring one node

A throwaway patch of five lines runs node 400 of 800 alone, so the real analysis, replay and executor see the real
layout: the default context gets that node index and count, `Messenger::send` drops messages to other nodes, a receive
gets a zeroed message at once, and `NodeTree` has no parent or children. `wait_for_future`, which `dunmere` calls once a
step, takes the time since its previous return, and then optionally updates a 96 MiB array ("cold"). With
`--task-us 0:0 --cells 16`, the figure is the node's CPU time for a step, apart from tasks' work and the transport.
Fast-forwarding would have been simpler, but it skips the replayer, which was one of the suspects.

## Roofline

Checkpoints fix the formula of the argument digest. Each 8-byte word costs an addition, an XOR, a multiplication and an
XOR in series: 7 cycles, and `dunmere` has two words in a launch. That chain alone measures 4.2 ns for a launch on the
development machine, or 125 us a step. The comparison can hide behind it if it takes at most about 60 instructions. Cold,
a step also reads about 1.1 MB of predicted words, 0.2 MB of fragments and 0.3 MB of futures.

## Changes

Instructions are for a step, by callgrind. Times are medians of 15 alternating runs on a busy machine, cold, and compare
only within a row.

| Change | Instructions | Cold time by itself |
| --- | --- | --- |
| Before | 4.93 M, of which 3.27 M in the launch loops | |
| Handles stay whole words; a field is checked through a table from key to live handle; one branch for each handle | 3.97 M | Within noise |
| The digest's product stays out of memory; the call site is not spilled; one test for "remote and not last" | 3.73 M | Not timed alone |
| A pool for futures | 3.13 M | 938 to 924 us; warm, 416 to 356 (9 runs) |
| A fragment remembers that it has no effect on this node, and skips the replayer | 2.96 M | 924 to 895 us; warm, 356 to 294 (9 runs) |
| Prefetch the fragment 4 ahead in the trace | | 950 to 888 us |
| Prefetch all words of the next fragment | 3.02 M with the rows around it | 796 to 649 us |
| Prefetch the pooled future 16 ahead | | 649 to 578 us |

- **The launch loops took 110 instructions a launch, not the 60 of the design.** GCC split each handle into its two
  32-bit members, joined them again in vector registers, and stored the access array although only a mismatch reads it.
  In some loops it also passed the 128-bit product through the stack, in the middle of the serial chain. Computing the
  halves with two multiplications removes that portably, but one `mulq` is shorter.
- **Subsets keep the table from handle to key.** The inverse table would save two more instructions for an access, but
  equal subsets of two libraries share one key, and so would need a second path. A field's key includes its slot.
- **The pool is an array of pointers.** In a linked list, each cold block would hold the address of the next. It is per
  thread, because a future may outlive its runtime, and it is off under AddressSanitizer. Handles without any state were
  rejected: a resume must find every live future.
- **"No effect" is valid for one watch version.** A new copy makes remote writes relevant, and the fragment then takes
  the replayer's path again. Traces list only the recordings that have operations.

## What failed

| Attempt | Result, cold |
| --- | --- |
| Prefetch only the first 256 bytes of the next fragment | 888 to 923 us; 1,024 bytes gave 703, and all of it 699 |
| Also prefetch the recordings of fragments with operations | 703 to 733 us |
| All words in one contiguous block, and a prefetch 1.5 KB ahead in each launch | 580 against 578 us |
| The same on huge pages | 523 us. Rejected: 10% does not pay for a compacting allocator under the dictionary's eviction |

The first guess was that contiguous storage would be the main gain. The trace already says where the next words are.

A digest with a shorter chain would need a second checkpoint format and a branch in every launch, for at most 3 ns a
launch: under 2% of a step.

## Results

Release 0.1.0 and the changes, alternately on an otherwise idle 32-core AMD EPYC VM; medians, with equal checksums. The
second series ran on a noisier host (Zen 3, where the digest chain takes 4.4 ns). It adds two changes: the digest stays
in a register through a loop of launches, and a fast-forward writes no launch records. It shows no gain from them.

| | 0.1.0 | After, 5 runs | Second series, 3 runs: 0.1.0 | After |
| --- | --- | --- | --- | --- |
| Node 400 of 800, us a step, warm | 390 | 263 (261-268) | | |
| The same, cold | 520 | 366 (360-400) | | |
| S1, ns | 60.8 | 54.0 (53.0-57.5) | 61.5 | 57.0 (54.1-59.6) |
| S2, ns | 11.1 (10.9-19.6) | 7.4 (7.4-7.5) | 10.9 | 7.2, 13.2, 13.4 |
| R2, ns | 18.4 | 12.6 (12.4-13.4) | 20.3 | 13.9 (11.9-14.1) |

Runs on two nodes fall into two modes 1.8 times apart, in both versions. We did not confirm the likely cause, two
virtual CPUs on one core.

What remains of R2: the launch loops 63%, futures and reductions 16%, fragment ends 13%. The digest chain alone is 4.4 of
the 10 ns. What remains of S1: the task 22%, launch 17%, scheduler 17%, release 16%, linking at trace ends 10%,
prediction 3%.
