# The figures of version 0.2.0

Measured at 3b7f069, against the targets of that version.

Unless noted, a figure is the median of 3 alternating runs, with their range in parentheses. Every timed run checked its
result. [benchmarks.md](../docs/benchmarks.md) describes the workloads, the baselines and the other runtimes.

The machine is an otherwise idle virtual machine with 32 AMD EPYC (Zen 3) CPUs and 125 GB, Debian 12 and GCC 12. Its host
has other tenants, so single runs can be up to twice as slow. Unless noted, profiles are `perf record -e cpu-clock`
samples from a loaded Zen 5 machine of the same size: they show shares, not times. "First version" is commit a3fa87c, the
first that ran every workload; see [the journal](baseline.md). Its figures, and the METG of libgomp, StarPU-MPI
and hand-written MPI, are from earlier series on other instances of the machine.

    scripts/install-packages.sh bench
    make build CMAKE_FLAGS=-DREPRISE_BUILD_PEERS=ON
    benchmarks/measure.py GROUP

## Tracing

`benchmarks/measure.py tracing`. T1 to T3 are counts, which were the same in every run (800 tiles, `--nodes 4`).

| Target | Measurement | Result | Goal | |
| --- | --- | --- | --- | --- |
| T1 | `dunmere`, 1,100 steps: replayed after 16 steps, explicit and implicit | 99.9992%, 99.9994% | 99.99% | met |
| T1 | Tasks analyzed in steps 2 to 95, either solver, one node. The stream's period is 2 steps | 0 | Warm-up of 3 periods | met |
| T2 | Tasks analyzed for a changed call, with 30,400 and 304,000 tasks per step | 32, 62 | 1,000 | met |
| T2 | The same when it recurs | 0 | 0 from the third recurrence | met |
| T3 | `wetting`, a change every 5 steps: replayed | 99.93% | 97% | met |
| T3 | Periods of 1, 2, 1,000, 30,000 and 1 million tasks: replayed | 100% | Found | met |
| T4 | `dunmere`, 200,000 steps: peak memory of node 0 at the end over that at step 2,000, 5 runs | 1.040 (1.035-1.052) | 1.05 | met; 1 run exceeded it |
| T4 | The same runs: time per step at the end over that at step 2,000 | 0.83 (0.67-1.16) | 1.05 | met; 1 run exceeded it |
| T4 | `random`, 16 nodes: peak memory after 12 million tasks over that after 3 million | 1.017 (1.016-1.024) | Flat | met |
| T5 | `random`: time with tracing over time without, 9 runs | 1.05 (0.91-1.19) | 1.1 | met; 4 runs exceeded it |

The long runs are `reprise run --nodes N --workers 1 -- reprise-bench dunmere --cells 32 --task-us 0:0 --steps 200000`:
5.9 billion tasks, of which 249 were analyzed after the warm-up. One had 6 nodes, three had 8 and one 16, on Zen 5 machines
with other load, which decides the time ratios. The memory is gained at the first checkpoints, and then stays level;
[the journal](memory-of-long-runs.md) has each run.

`intervals`, `rotation`, `temporaries`, `convergence`, `scatter` and `hot-tiles` are 100% replayed after their warm-up.
If analysis took 1 ms for each task, `dunmere` with one tile on each of 16 nodes would still run 179 steps/s (177-180),
against 14.1 (13.5-14.5) with `--tracing off`.

## Overhead

`benchmarks/measure.py overhead`, on the `stencil` stream of 30,400 single launches per step.

| Target | Measurement | Result | Goal | | First version |
| --- | --- | --- | --- | --- | --- |
| S1 | Replayed empty task, from launch to completion | 56.2 ns (56.0-65.9) | 50 | **missed** | 85-94 |
| S1 | The same with index launches | 35.1 ns (30.1-40.8) | 50 | met | |
| S1 | libomp over Reprise | 8.6 (6.7-26.3) | 20 | **missed** | |
| S1 | libgomp over Reprise | 25.7 (14.4-36.5) | 20 | met, within the noise | |
| S2 | Replayed launch of another node, 18 runs | 10.1 ns (7.1-13.0) | 12 | met; 7 runs exceeded it | 19-23 |
| S2 | StarPU-MPI over Reprise | 38 (27-46) | 10 | met | |
| S2 | Index launch of 800 and of 8,000 points of another node | 79 ns (78-102), 164 ns (114-186) | O(local points) | met | |
| S3 | Analyzed empty task, `stencil` with `--tracing off` | 495 ns (442-540) | 1,000 | met | 527-782 |
| S3 | Analyzed empty task, `random` | 642 ns (641-667) | 1,000 | met | |
| S4 | METG on 16 one-core nodes | 1.02 us (0.94-1.02) | 2 | met | |
| S4 | METG on one node with 16 workers | 2.5 us (2.2-2.8) | 2 | **missed** | |
| S4 | libomp, the best other runtime, over these two | 38 (27-39), 15.8 (9.3-17.5) | 10 | met | |

METG is the elapsed core time for each task, overhead included, at 50% efficiency on 16 cores.

S2 is bimodal: 9 runs took 7.1 to 8.5 ns, and 9 took 11.7 to 13.0. Pinning does not remove the slow mode, which occurred in
10 of 24 runs on fixed pairs of CPUs, and in 2 of 6 with both nodes on one CPU. The hand-written loop below, with one
thread and no runtime, varies by the same factor of 1.8. The likely cause is the host's load on a core's other hardware
thread, which a guest cannot observe.

| Other runtime | Empty task, ns | Task of another rank, ns | METG, us |
| --- | --- | --- | --- |
| libomp, a producer and a worker | 569 (377-1,479) | | 39 (26-40) |
| libgomp, a producer and a worker | 1,439 (949-2,051) | | 41 (40-44) |
| libomp, one thread, which runs each task inside its launch | 75 (73-77) | | |
| libgomp, one thread | 78 (70-110) | | |
| StarPU 1.3, one worker | 5,939 (5,418-7,126) | | |
| StarPU-MPI, ranks of 1 worker | | 330 (277-335) | 188 (184-192); 182 (180-184) with `--prune` |
| StarPU-MPI, 4 ranks of 4 workers | | | 236 (174-284); 146 (142-194) with `--prune` |
| Hand-written MPI | 6.8 (4.7-8.4) | | 0.08 (0.07-0.08) |

### C and Fortran

CPU time of a replayed launch with four accesses and one argument, as medians of 5 runs. The local figure includes running
a task that is smaller than the stencil's.

| Launch | `reprise run ... -- build/bin/launch-cost` | C++ | C | Fortran |
| --- | --- | --- | --- | --- |
| Remote | `--nodes 2 --workers 1` | 8.2 ns | 19.5 ns | 21.1 ns |
| Local | `--nodes 1 --workers 1` | 39 ns | 88 ns | 94 ns |

## Efficiency

`benchmarks/measure.py efficiency`: `dunmere` on 16 one-core nodes, in steps/s. The bound is the larger of the busiest
node's work and the critical path at the measured message latency of 0.3 to 0.6 us. At 800 tiles, Reprise ran 60 steps,
and the baselines and `--tracing off` 32.

| | 800 tiles | 16 tiles | 16 tiles, implicit solver |
| --- | --- | --- | --- |
| Work-only ideal | 4.34 | 214 | 162 |
| Bound | 4.28 | 192 | 149 |
| Hand-tuned baseline | 4.24 (4.23-4.25) | 187 (186-187) | 138 (138-139) |
| Per-library baseline | 4.13 (4.08-4.14) | 173 (173-174) | 127 (126-127) |
| **Reprise** | 4.04 (4.03-4.04) | 183 (181-183) | 133 (133-134) |
| Reprise, `--tracing off` | 3.98 (3.96-4.01) | 180 (176-180) | 130 (128-130) |
| First version | 92-94% of the ideal | 142-155 | 94-102 |

| Target | Measurement | Result | Goal | |
| --- | --- | --- | --- | --- |
| S5 | 800 tiles, one node with 16 workers: share of the ideal | 96.3% (95.8-96.6) | 95% | met |
| S5 | 800 tiles, 16 nodes: share of the ideal | 93.0% (92.9-93.1) | 95% | **missed** |
| S5 | One tile per node: share of the bound | 95.1% (94.5-95.1) | 90% | met |
| S5 | The same with the implicit solver | 89.3% (89.3-89.7) | 90% | **missed** |

## Slow steps, start-up and resuming

`benchmarks/measure.py slow-steps`, `startup` and `fast-forward`. S7 is `dunmere` with one tile on each of 16 nodes, for
2,100 steps.

| Target | Measurement | Result | Goal | |
| --- | --- | --- | --- | --- |
| S7 | Slowest dump step over the median step | 1.08 (1.02-1.11) | 2 | met |
| S7 | Slowest checkpoint step over the median step | 1.17 (1.14-1.29) | 2 | met |
| S7 | Slowest step of any kind over the median step | 2.07 (2.05-2.08) | | |
| S7 | Cost of a checkpoint every second | 1.0% (0.9-2.2) | 2% at 60 s | met |
| S8 | Start 1,000 local nodes, run one step and exit | 5.2 s (5.0-7.2) | 15 | met |
| S8 | Peak memory of the largest of them after 40 steps, with its tile | 30.5 MB (30.4-31.2) | 64 | met |
| R2 | Resume `dunmere` at 800 tiles on 16 nodes after 4,000 steps: time per skipped launch | 14.2 ns (12.5-14.5) | 10 | **missed** |
| R2 | The same with registered loop state, after 400 and after 4,000 steps: in total | 93 ms (89-97), 88 ms (76-91) | Constant | met |

With sleeping tasks, the 1,000 nodes run 8.1 steps/s (7.8-10.2). A sleep of 50 to 200 us overshoots by 1,481 us
(972-1,808), so that rate measures 32 oversubscribed CPUs and predicts nothing about separate machines.

### Large fields

`benchmarks/measure.py slow-steps --only large-checkpoints`: `dunmere` with empty tasks and 128 MB of fields on each of 3
nodes. These runs took one checkpoint. The last row took none, and is
`reprise run --nodes 3 --workers 1 -- reprise-bench dunmere --tiles 2400 --cells 1000 --steps 20 --task-us 0:0`.

| Tiles of a field on a node | Workers | S7: checkpoint step over the median step; goal 2 | S8: peak memory beyond the fields; goal 64 MB |
| --- | --- | --- | --- |
| 1 | 1 | 1.19 (1.17-1.68) | 19 MB |
| 16 | 1 | 1.11 (1.08-1.13) | 24 MB |
| 16 | 4 | 1.23 (0.95-1.23) | 23 MB |
| 200 | 1 | 1.58 (1.05-1.91) | 57 MB |
| 800 | 1 | | 148 MB (148-148), **missed** |

With 16 tiles, the checkpoint added 0.30 s (0.22-1.69) to the run, which is 0.5% of 60 s.

### A slow worker

`tests/faults/measure_slow_worker.sh on|off 16 1 2 --steps 2400` runs two busy loops on the core of one of 16 workers. The
rate falls from 165 steps/s (161-166) to 56 (55-56). With replacement on, a spare takes over after 12 s, and the rate
returns to 161 (161-166).

## The coastal model

`benchmarks/measure.py coastal` and `benchmarks/measure.py meshes --mesh-directory DIR`, with the explicit solver.

| Mesh | Options | Steps/s | Over `--sequential` | Largest node |
| --- | --- | --- | --- | --- |
| Quarter annulus, 96 triangles | `--sequential` | 65,000 (64,600-65,400) | | |
| Lagoon, 2.1 million | `--sequential` | 6.04 (5.80-6.11) | | |
| | `--nodes 1 --workers 16` | 66.9 (65.3-72.7) | 11.3 (11.1-11.9) | 526 MB |
| | `--nodes 16 --workers 1` | 54.3 (43.7-55.7) | 8.9 (7.5-9.2) | 76 MB |
| Albemarle-Pamlico, 10.6 million | `--nodes 1 --workers 16` | 11.3 (6.4-11.9) | | |
| | `--nodes 16 --workers 1` | 9.3 (9.2-9.5) | | |

[coastal.md](../docs/coastal.md) has the start-up time and memory with mesh files of up to 10 million triangles.

S9 asks for 12 times the sequential rate on the lagoon, or the bandwidth roofline if that is lower. A triad loop reaches
21.5 GB/s (21.2-23.7) on one thread and 52.1 (49.3-54.0) on 16. At 355 bytes for each wet triangle and step, that allows
70 steps/s (66-73). Workers reach 93% (92-110) of it and nodes 77% (62-82), so both **miss** S9. The
roofline is an estimate, since dry tiles access less: over 300 steps instead of 90, workers ran 84 steps/s (84-87). In
[another series](coastal-speed.md), the sequential rate was 5.32, and the factors were 12.4 and 9.4.

## Misses

| Target | Where the time or memory goes |
| --- | --- |
| S1 | The task itself 22%, the launch 17%, the scheduler 17%, releasing operations 16%, linking at the ends of traces 10%, prediction 3% |
| S5, 800 tiles on 16 nodes | Uneven work costs 1.4%. On the idle machine, 95.4% of the samples are the tasks' durations, 1.7% their reads and writes of data, 1.9% the runtime and 0.4% the kernel. The largest runtime functions are the scheduler's loop (0.4%), gathering halos (0.2%) and ranking operations (0.2%). The hand-tuned baseline reaches 97.6% |
| S5, implicit solver | By `reprise explain` on the idle machine, 50% of the critical path is tasks that the next one depends on, and 45% is tasks that occupy the next one's worker. The program and issuing take 2.0%, messages 1.2% and scheduling 1.0%. The hand-tuned baseline reaches 93% of the bound, and the per-library one 85% |
| S8, 800 tiles on a node | The runtime's state grows with the tile count. With 200 tiles on a node, `valgrind --tool=massif` shows 38.8 MB of heap beyond the fields: access plans, which split each subset by tile for each field, 14.7 MB; subsets 4.0; recordings 3.4; compiled traces 3.1; the tracer's and scheduler's buffers 2.6; and no other site above 1 |
| S9, 16 workers | On the idle machine, 94% of the samples are in the model, where the solver's substeps take 74%. The runtime has 2.6%, libc 2.5% and the kernel 1.0% |
| S9, 16 nodes | By `reprise explain`, the critical path is 80 to 90% tasks, 2 to 11% messages waiting to be flushed and 5% scheduling. The busiest node has 1.06 to 1.11 times the mean work. Virtual CPUs also change speed for seconds at a time: on the Zen 5 machine, the slowest node of each 16 steps took 1.36 times the mean. Workers steal from a slow CPU, but tiles do not move between nodes |
| R2 | The launch loops 63%, futures and reductions 16%, the ends of fragments 13%. The serial chain of the argument digest alone takes 4.4 ns. The end of a 200,000-step run would take 84 s without registered loop state |

## Separate machines

These figures are from separate one-core virtual machines (AMD EPYC) whose traffic goes through tunnels on the same core,
so the network is slower than a physical one. Speeds vary between runs, and processors by up to a factor of 2 between
machines. Each of 800 workers has one tile, and 5 spares run etcd. Every checksum equaled the sequential one.

    reprise node --hostfile hosts --index INDEX --secret-file secret --run-directory run --spares 5 \
        --startup-timeout 120 --checkpoint-interval 10 -- reprise-bench dunmere --tiles 800 --steps 520

The baselines add `--baseline NAME` and take no checkpoints; the per-library one ran 150 steps. Smaller clusters ran 300 or
400 steps, which end before the default interval's first checkpoint. One of the 805 machines had 1.9 to 3 times the median
busy time, so 800 workers were measured twice: as allocated, and with that machine listed as a spare.

| Steps/s | 16 workers | 64 | 800, as allocated | 800, slow machine as a spare |
| --- | --- | --- | --- | --- |
| Alternating runs of each version | 4 | 5 | 3 or 4 | 3 |
| Work-only ideal | 214 | 218 | 217 | 217 |
| Bound, at an idle pair's 0.6 to 0.8 ms one way | 190 | 191 | 181 | 181 |
| Hand-tuned baseline | 58.4 (56.4-63.3) | 55.2 (54.9-58.2) | 38.2 (31.1-43.0), 7 runs | 42.6 (42.2-44.9) |
| Per-library baseline | 32.8 (31.8-33.8) | | 16.8 (16.7-17.3) | |
| **Reprise** | 57.5 (53.9-61.2) | 52.9 (51.2-55.2) | 42.9 (41.5-45.9) | |
| **Reprise**, default settings, one run of 2,600 steps | | | 41.4 | |
| Reprise, `--replace-slow-workers off` | | | 32.8 (32.2-34.1) | 40.8 (40.0-42.3) |

As allocated, Reprise [replaced](../docs/fault-tolerance.md) the slow machine after 12 to 20 s, with a restart of 1.1 to
1.4 s. Its rates there cover only the steps after that: 1,964 in the long run, and about 120 in the others. On another 805
machines, where it ran 39.4 steps/s (38.7-39.5), one run with `--tracing off` gave 28.7.

On 64 workers, the implicit solver ran 11.7-11.9 steps/s against 12.5-14.3 hand-tuned (2 runs). With 10 tiles on each and
`--hot-tile-percent 10`, the rates were 11.3 (10.7-11.6) and 11.9 (11.9-12.3).

| Target | Measurement at 800 workers | Result | Goal | |
| --- | --- | --- | --- | --- |
| S6 | The long run over the per-library baseline, as allocated | 2.5 | 2 | met |
| S6 | The long run over the hand-tuned baseline, as allocated | 1.08 | 1 | met, by replacing the slow machine |
| S6 | Reprise over the hand-tuned baseline on the same workers, without the slow machine | 0.95 (0.94-0.96) | 1 | **missed** |
| S6 | The long run over the rate on 16 workers | 72% | 70% | met, within the noise |
| S7 | The long run's 4 dump steps over its median step: their median, and the slowest | 0.95, 4.6 | 2 | **missed** |
| S8 | Start and exit of 805 nodes: elapsed time outside the loop | 4 to 5 s | 15 for 1,000 | met for 805 |
| S8 | Peak memory of the largest program process | 30 to 33 MB | 64 | met |
| R1 | From the destruction of a worker until tasks run again, one run on the other 805 machines | 14.4 s | 30 | met |

Of the recovery, detection took 10 s, the election 4.0 s and the fast-forward 0.4 s. A spare took over.

| Miss | Where the time goes |
| --- | --- |
| S6, on the same workers | Both versions send 4 frames to each neighbour in a step. The runtime takes 0.85 ms of a worker's core in each step, and the baseline's transport 0.09 ms (`perf`, 64 workers); no function has more than 0.08 ms. Issuing 800 tiles takes 0.4 ms. On the other 805 machines, the critical path was 42% messages in flight, 13% messages waiting to be flushed, 30% tasks and 14% the runtime and the program. See [the journal](latency-scheduling.md) |
| S7 | The slowest dump step was not profiled. It took 97 ms; the first dump of an epoch opens 28 connections to one node. On these machines the 99th percentile of all steps is 3.1 times the median, and 2.4 times for the hand-tuned baseline. Checkpoint steps were not timed separately |
