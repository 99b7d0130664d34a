# The cost of a replayed launch and task

## Roofline

A stencil launch has 4 accesses and 16 bytes of arguments. Comparing it needs 8 handle look-ups and 5 loads of the
recording, and hashing the arguments 2 multiplications: about 60 instructions, or 5 ns. Running it adds a record of 56
bytes, a ring slot of 64, 3 predecessor states and the task's own 92 instructions: about 300 in all, or 25 ns.

## Decisions

- **Predecessors by distance, not successor lists.** Successor lists and counters must be patched when a later fragment
  links to an earlier one, under a lock or with an atomic operation for each edge. With distances a replayed operation
  points at a constant array, and a worker that runs in program order only reads flags. An operation that is not ready
  parks on one predecessor. The ring has twice the window's slots, so a slot is never reused while a successor may read it.
- **Futures are outside recordings.** They are linked when an operation is released, so they cannot make a recording stale.
- **Checkpoint positions are bid for on demand.** Announcing a choice one candidate ahead needs a broadcast for each
  candidate, and a spacing that suits both 50 ns and one-minute tasks. Bidding costs nothing between checkpoints.

## Measured changes

Instructions for each task by callgrind; times are ranges of 3 alternating runs on an idle 32-core AMD EPYC VM.

| Change | Effect by itself |
| --- | --- |
| The handle table stores handle XOR key, so one XOR checks the generation and gives the key; the accesses stay in registers unless the comparison fails | Local launch 176 to 153 instructions; remote launch 19-23 to 11.2-11.3 ns |
| Trace branches ([trace-composition.md](trace-composition.md)) | 753 to 607 instructions |
| Dropping edges beyond the window when links are built, and relaxed loads with one worker | No gain: 126 to 128 instructions |
| All of these | Replayed task 85-94 to 54-61 ns |
| A window of 1,024 for a lone worker, so that the ring fits the cache | 79 ns at 8,192, 54 at 2,048, 62 at 512; single runs on a busy machine |

The remaining time was spread evenly: launch 23%, scheduler 20%, the task itself 16%, release 15%, histories 7%.

[issue-cost.md](issue-cost.md) has the later changes to the launch, and the current figures. Three more went with them,
timed on a busy machine (best of 12 runs, cumulative):

| Change | ns for a task |
| --- | --- |
| Before | 47.3 |
| A lone worker does not read the states of retired predecessors | 47.2; but without it, the last row's median was 4 to 10 ns higher |
| `enqueue` takes the worker from the plan, not through the operation that was just stored | 44.1 |
| Finished uses stay out of the histories | 43.3 |

Running a lone worker's tasks directly at release, with no ring, would roughly halve the figure. We left it out: it would
speed up only one node with one worker, which `--sequential` already serves, and the benchmark would no longer measure
the path that clusters use.

## Spinning

Spinning whenever there were as many cores as workers made `coastal` 9 times slower on a machine shared with other
programs (38 against 349 steps/s). Workers now stop spinning for half a second when the kernel preempts the process more
than once in 15 ms for each worker.
