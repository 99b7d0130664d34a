# The cost of a step outside tasks

## Questions for separate machines

1. Where do a one-core machine's 2.1 ms outside tasks go, and how much of it does a bare exchange of the same frames cost (16 machines)?
2. On machines of 8 cores, does it pay to hold frames, and should a dedicated thread or any worker move them (6 to 8 machines)?
3. Which pattern gives a dependent reduction the least time on each shape?

[reduction-patterns.md](reduction-patterns.md) answers the third.

## Method

Equal settings drift by a factor of 2 within seconds: one run of 70 s on 8 machines of 8 cores moved between 19 and 266 steps/s. Alternating
runs of 5 s therefore showed nothing, and one cluster with a faulty machine was wasted on them. An experimental build instead switched
between policies every 0.2 to 0.6 s of one run, in a random order that all nodes derived from the wall clock, and logged the progress in each
window. "±" is the standard error. That build, 73c74d2b, is not on the main branch.

## One-core machines: the cost is the frames

The release on 16 machines, `coastal --refine 3 --tiles 82`, which has the main job's load on each core. Milliseconds for each step, as the mean
over the machines, from `/proc` over 5 s. The split of the program comes from `perf` on one machine. The bare exchange is `socket-exchange` with
6 peers, frames of 12,000 bytes and 2.3 ms of work.

| | Reprise | Bare exchange |
| --- | ---: | ---: |
| Tasks | 2.8 | 2.3 |
| The runtime in user space, with copies; frame checksums are 0.02 of it | 0.45 | |
| The program's system calls | 0.35 | 0.33 |
| The tunnel's threads and its kernel worker | 1.49 | 1.19 |
| Agent, etcd and the program's other threads | 0.08 | |
| Stolen by the host | 0.13 | 0.09 |
| Idle | 2.2 | 1.7 |
| The rest: interrupts, the measurement | 0.25 | 0.25 |
| **Step** | 7.75 | 5.85 |
| Packets sent; pure acknowledgements among them | 6.2; 0.5 | 6.5; 0.1 |
| Kilobytes sent | 86 | 73 |
| Context switches; those of the program | 51; 9.6 | 47; 7.2 |

**The unexplained millisecond is the tunnel,** which runs on the same core. Data connections have no TLS records. Connections that carry only
control messages had 0.1 packets a step.

With 5 ms of work, a node lost about 1.6 ms to six frames of 100 bytes, and 1.5 to 2.0 to six of 36,000. So a frame costs 0.25 ms, and its
bytes next to nothing. The guess that compressing the halos would pay was wrong. Reprise sends one frame to each neighbour in a step, which is
the minimum for these dependences, and 80% of its cost outside tasks is what the bare exchange costs too. **The halving is missed.** A runtime
that cost nothing would gain 10%, and the bare exchange, with less work, ran at 1.33 times the release. Only fewer neighbours would gain more: an
empty round took 1.9 ms with 2 peers and 4.0 to 5.9 with 6.

| Attempt, on 64 machines; 20 windows each | Rate over the unchanged policy |
| --- | --- |
| No frame leaves while a task of its round is ready, so that the tunnel wakes once | 1.05 ± 0.08 |
| Sockets are polled once a millisecond between tasks | 0.94 ± 0.10 |
| `sched_yield` after each flush | 0.90 ± 0.09 |
| A frame is held for at most 1 ms | 0.88 ± 0.08 |
| Control frames leave before the halos | 0.99 ± 0.09 |

None was kept. `nice` 19 or -10 and `SCHED_BATCH` changed the bare exchange by less than 6%.

## Machines of 8 cores

The small job on 8 machines. The first set had a busy host and 17 windows for each policy, with errors of 10% or more. The second had 53.

| Policy; rate over the unchanged one | First set | Second set |
| --- | --- | --- |
| Any worker moves messages while the issuing thread is in a task | 0.83; 0.81 with the implicit solver | |
| The issuing thread runs no tasks, with stealing by round | 1.02; 0.96 implicit, without that stealing | |
| Stealing by round: a worker takes the task of the earliest round on the node | 1.12 | 1.02 ± 0.04 |
| That, and no frame is held | 0.98 (1) | |
| That, and a frame is held only within 1 ms of the previous one to its peer | 1.08 (1) | **1.17 ± 0.04** |
| The same with 2 ms | 0.94 (1) | |
| That stealing, and idle workers spin for 5 ms instead of 0.2 | 0.88 (1) | |
| That stealing, and idle workers do not spin | | 1.10 ± 0.04 |

(1) Any worker moved messages too.

Neither a dedicated thread nor any worker gained, so the progress thread stays. The tasks here take 0.5 ms, and a message is 3 ms in flight. In shared memory, on
a loaded machine, the second option was within 7% of no change. It was not measured on an idle one.

The limit on the hold is kept. Its interval is the kernel's minimum round trip time, 1.0 to 1.7 ms here. It applies only to a node with several workers,
whose other cores absorb the further frames, and only from 100 us on, so loopback and shared memory are unchanged.

A third set had a quiet network, with a bare round of 1.15 ms. In 35 windows each, the limit alone gave 1.02 ± 0.03, with stealing by round
1.12 ± 0.02, and with workers that do not spin 1.09 ± 0.02. So the limit pays together with that stealing, which gains little alone. Both are kept,
under the same conditions; their final form was not timed together.
Workers still spin: the gain probably comes from sharing the host's cores.

| The small job on the third set; alternating, equal checksums | Steps/s | Median step, ms |
| --- | --- | --- |
| 0.5.0 | 225.8, 227.3, 234.6 | 4.2, 4.2, 4.1 |
| With the limit, without stealing by round | 230.4, 239.8, 239.0 | 3.3, 3.2, 3.3 |

**H3 is missed.**
