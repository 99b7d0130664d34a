# The cost of a message

## Problem

With 8 one-worker nodes on 8 cores, an empty halo round took 35 times as long as with Open MPI, a blocking all-reduce 19
times, and a 1 MiB halo 8 times. A message cost a hash look-up, a closure, an allocation and several clock reads of 35 ns.

## Roofline

A halo round is two cache-line transfers in sequence, the header and then the payload, plus five operations. MPI takes 0.47
to 1.5 us for it, depending on where the host places the virtual cores. A round of 1 MiB halos needs 4 MiB of copies, about
0.4 ms, and 0.13 ms for the task.

## Result

Ring halos and a blocking sum on 8 nodes and 8 cores of an otherwise idle machine, with default settings. Three alternating
runs of about 10 s, half of each timed; shared memory and TCP ran at the same time on separate cores. Microseconds a round:

| | Reprise | Open MPI | Ratio of medians | Target |
| --- | --- | --- | --- | --- |
| M1, 256 bytes | 1.29, 1.14, 1.71 | 1.50, 1.13, 1.44 | 0.90 | 1.25 |
| M2, all-reduce | 4.68, 5.87, 5.29 | 1.85, 1.17, 1.77 | 2.99 | 1.5 |
| M3, a task of 100 us | 114.6, 120.7, 119.4 | 103.6, 103.1, 102.9 | 1.16 | 1.05 |
| M4, 1 MiB | 1,329, 1,198, 935 | 1,140, 979, 957 | 1.22 | 1.25 |
| TCP, 256 bytes | 14.6, 8.1, 8.0 | 30.5, 31.3, 32.2 | 0.26 | 1.1 |
| TCP, all-reduce | 53.8, 63.9, 55.7 | 51.5, 53.1, 50.0 | 1.08 | 1.1 |
| TCP, 100 us | 138.6, 151.0, 143.2 | 137.5, 137.0, 134.5 | 1.05 | 1.1 |
| TCP, 1 MiB | About 3,200, 3,000, 2,300, from the position at a timeout of 20 s | 1,373, 1,461, 1,455 | About 2.1 | 1.1 |

**Both 256-byte rows flatter the message path.** The balancer moves empty tiles onto fewer nodes, so fewer messages are sent.
With `--placement static`, short runs gave 1.5 to 1.65 us against 1.04 to 1.18, and 18 against 25 us over TCP. The static
all-reduce took 3.2 to 4.0 us.

M7: `dunmere` with one tile for each node takes 1.05 times the hand-tuned MPI code on 8 cores, and 1.10 times with the implicit
solver. On 64 machines, against the hand-tuned code on Reprise's transport, it takes 1.18 and 1.27 times. These are single runs.

What is left:

- **All-reduce.** One node with one tile needs 1.05 us for a launch, a reduction and a wait, with no message at all. The
  profile is flat: clock reads 10%, `malloc` and `free` 11%, nothing else above 6%.
- **100 us tasks.** The median round takes 102 us. The rest is background work, each piece of which stalls all nodes. In
  milliseconds of CPU a second: etcd 23, agents 12, and a checkpoint each second about 50.
- **1 MiB over TCP** took 1.7 ms in a short static run without checkpoints. It was not profiled in its final state.

## Changes

Single short runs on a shared machine, so differences below 10% mean nothing.

| Change | Alone |
| --- | --- |
| Receives queued in program order and scattered from the frame; large sends read from the field; spinning by lost time | Only measured together, on the old rings: halo 46 to 5.8 us, 1 MiB 9.0 to 1.7 ms |
| The reader prefetches the whole record | Halo 1.80 to 1.59 us |
| The writer prefetches its next record for writing; `pause` between polls | Nothing. Not kept |
| Workers watch their own queue for 1 us before stealing, and post results to their own mailboxes instead of under a mutex | 8 workers: all-reduce 36 to 3.9 us, halo 3.1 to 1.8. Two nodes of 4: 26 to 4.1, and 5.0 to 4.2 |
| A timer slack of 5 ms for etcd | 1,150 to 430 wake-ups a second, and 45 to 23 ms of CPU |
| Instead, a heartbeat of 400 ms; or `SCHED_BATCH` | 33 ms, with a later first checkpoint; 37 ms. Not kept |

Binding threads to cores was not built or measured. The time lost matched the CPU time of the background processes, and not
the number of migrations, and the program's own threads and children would inherit the binding.

## Reduction patterns

The first guess was that the fastest pattern in a trial is the fastest in the program. On 64 machines the trial gave 9.2 ms for
the tree and 10.1, 9.5 and 6.8 ms for radix 2, 4 and 8. With radix 8, implicit `coastal` then sent 2.5 times the frames and ran at
7.3 steps/s against 8.8; implicit `dunmere` at 8.6 against 8.8. So a network whose tree round exceeds 1 ms keeps the tree.

Whether a reduction blocks is known only after it has started, so that is predicted from the previous four.

## Heuristics

Steps/s on 64 machines with static placement, single runs: `coastal --refine 4 --tiles 256`, and `dunmere --tiles 64`.

| Without | `coastal` | `dunmere` | Verdict |
| --- | --- | --- | --- |
| Nothing | 55.2, 60.9 | 41.5, 41.0 | |
| Issuing that yields to critical tasks | 63.9 | | Deleted |
| A send's priority from its producer | 51.4 | | Kept: also the lowest `dunmere` run on 8 cores |
| Both, and the awaited future's priority | 64.8 | 40.6 | The last is kept, since no blocking solver was measured |
| The same with one hold limit, of 128 or of 1,024 flush costs | 66.7, 64.0 | 43.8, 41.4 | One limit, of 1,024 |
| The fitted tree | | 41.7 | Kept: most nodes send 3 to 7% more frames without it. It now runs in a wait |

`coastal`'s frame counts were not exact: between runs they moved by up to 800 of about 4,000 on all nodes alike, for an unknown
reason. With the limit of 1,024 they equaled the baseline's. The depth-first bonus gave 187 and 189 steps/s against 172 and 191 on
8 cores, which decides nothing, and it stays. Two rounds in one frame, reductions that wait for halos, input prefetching and
prioritizing by thirds were deleted on the figures in [latency-scheduling.md](latency-scheduling.md), with no new comparison.

## A busy issuing thread

| Problem | Options | Choice |
| --- | --- | --- |
| It runs a long task | Reserve it, which loses a core. Let idle workers poll, which fails when all are busy. A thread that takes over | The thread. A task pays one store and one compare-and-swap |
| It runs the program | Release a prefix from a timer, which needs a lock in the inline launch path. Cut fragments by time, which the nodes could not agree on. Cut where a wait followed last time | The last, and `flush_launches` for a first occurrence |
