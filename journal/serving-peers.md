# Serving the other nodes while the program is outside the runtime

## Problem

A node moved messages only inside a call of the runtime. Four reproduced deadlocks had that root, and three earlier patches had each closed one form:
no relays under synchronous launches, and two waits for the transport's queue.

## Options

| Option | Why not, or why |
| --- | --- |
| Drain before a command | Fixes only the full window. A drained node still owes credit, stages and relayed frames |
| Let the window yield | Unbounded memory, and no help for relays |
| A permanent network thread | A handover for every frame, on nodes that often have one core |
| The lease of the progress thread at each call | An atomic exchange at each fragment and twice for each future |
| **A thread that takes over an abandoned loop, with an asymmetric lock** | The program pays a store and a load. The rare taker pays a `membarrier` |

The thread samples a counter every 20 ms. If the program has not entered the runtime since the previous sample, it retires operations, runs transfers and
polls, until the next call. It sets the future of a requested checkpoint, but starts no checkpoint, stop or migration. It keeps a failure for the
program's next call, and reports it to the agent after 2 s without one. The three patches are deleted.

A first version let the thread report closed connections. A node that had called `exit(3)` then made the run kill rank 0 while that wrote its dump
(core-early-exit-kills-slower-rank-0). Such a report now waits for the program's next call.

The thread sanitizer found that the skew limiter read the registry at the end of a round. It now takes what it needs at the start.

Futures were the hard part. The program counts handles inline, so the runtime now tests a flag that changes only under the lock. File calls read
a published position instead of the scheduler, or a program that polls a file would keep the thread out.

## One worker

With one worker, tasks run on the program's thread, and `chdir`, Fortran units and netCDF4 rely on that. So the thread runs no task.

- Before a command, all nodes finish their tasks, if the program has outputs. Rank 0 does so too, or the others would wait for its command first.
- A `pclose` or a `join` has no hook. If a file call has waited 5 s for rank 0, while the program is away and a task is ready, the run restarts with synchronous launches.
- Rejected: running tasks on the thread once the program has been away for long. Rank 0 is often away for long inside a library that is not thread-safe.

## Cost

The issuing thread's CPU time for a replayed local launch, on one node of one worker, which takes the lock but has no thread. Each figure is the best of 8 loops of 307,200
launches, in three alternating runs on a machine with a load of about 100. The difference is within that noise.

| Launch | 0.7.0 | With the lock |
| --- | --- | --- |
| Without a result | 43.6, 53.4, 38.5 ns | 37.2, 33.7, 43.9 ns |
| With a result | 124, 146, 116 ns | 132, 95, 133 ns |

Each node of a larger run has a thread that wakes 50 times a second. The drain before a command was not timed. The [timers are aligned](bug-service-threads-stall-local-nodes.md), so that local nodes wake together.

## Evidence

2,100 seeds of `RandomCombinations` equalled the sequential mode, and about 55 more under the thread sanitizer. `run_combinations.py` ran the same programs
as processes, with `gzip`, kills, stops and resumes in other modes. On bf27544f, its seeds 1,000 to 3,039 all equalled the sequential mode, with 443 kills, 964 stops and 922 resumes.
