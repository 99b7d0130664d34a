# Figures of 0.4.0 on one machine

Medians and ranges of three alternating runs on idle virtual machines with 32 AMD EPYC CPUs, with default checkpoints. Series A
measured 5f40ced and series B b2b7ce6, each on its own machine. L is one run of ffebb2d on a loaded machine. The release is e075c02;
its figures in brackets are earlier measurements, those of messages on 8 cores, and the others ran beside the new build.

The workloads are those of `measure.py`, with one step count for both sides. Checksums were compared between the sides of each
comparison, and with `--sequential` for P4 to P6's even loads and the counts. `stream_shapes` has no checksum.

| | Series; run length | Result | Release | Target | |
| --- | --- | --- | --- | --- | --- |
| G1 | A; 10-16 s | 0.92 (0.86-0.92) | [0.72] | 1.0 | missed |
| G2 | An earlier build | 1.23 (1.17-1.30); 1.65 (1.50-1.76) | [0.90; 1.32] | 1.3; 1.6 | missed; met |
| G3 | An earlier build | 2.59 (2.43-3.35); 3.18 (2.72-3.20) | [1.32] | 2.0 | met |
| M1 | A; 10-12 s | 1.36 (1.29-1.43): 1.63 against 1.20 us | [1.4] | 1.0 | missed |
| M2 | A; 7-10 s | 1.62 (1.55-1.63): 4.07 against 2.53 us | [3.0] | 1.25 | missed |
| M3 | A; 11 s | 1.10 (1.09-1.12) | [1.15] | 1.03 | missed |
| M4 | A; 9-12 s | 1.40 (1.32-1.58): 1.75 against 1.25 ms | [1.2] | 1.2 | missed |
| M5, halo and all-reduce | A; 5-6 s | 0.86 (0.85-0.93), 1.03 (0.99-1.10) | [0.74, 1.08] | 1.1 | met |
| M5, 100 us and 1 MiB | A; 5-6 s | 1.12 (1.11-1.13), 1.29 (1.25-1.34) | [1.05, 2.1] | 1.1 | missed |
| M7, against MPI | A; 11 s | 1.06 (1.06-1.07), 1.08 (1.08-1.10) | [1.05, 1.10] | 1.0 | missed |
| M8, stencil | A; 2-6 s | 1.44 (1.38-1.63), 1.00 (0.99-1.10) | [1.9, 1.15] | 1.25, 1.0 | missed, met |
| M8, solver | A; 2-4 s | 1.84 (1.64-1.89), 1.29 (1.18-1.39) | [3.7, 1.3] | 1.25, 1.0 | missed |
| P1 | B; 13-16 s | 0.83 (0.82-0.85), 0.84 (0.82-0.84), 0.79 (0.78-0.79) | [0.74, 0.71, 0.64] | 0.9 | missed |
| P2, over cyclic | B; 13-16 s | 0.99 (0.98-1.00), 1.05 (1.03-1.06), 1.09 (1.09-1.11) | [0.8-1.0] | 1.0 | missed, met, met |
| P3: `hot-tiles`, `wetting`, storm | B; 11-16 s | 0.907 (0.898-0.910), 0.946 (0.941-0.946), 0.906 (0.884-0.911) | [0.76-0.86] | 0.95 | missed |
| P4 | B; 12 s | 0.97 (0.97-0.98) | [0.97] | 0.97 | met |
| P5 | B; 170 steps | 0.74 (0.71-0.76) from step 8; 0.97 (0.92-0.98) at the end | [0.85 after 2 s] | 0.9 in 1 s | missed |
| P5b | B; 25-65 s | 0.38 (0.38-0.43): 49.9 steps/s | [0.38] | 0.75 | missed |
| P6, the storm's slowest step | B | 1.67 (1.67-2.42), 1.86 (1.52-1.94), 1.61 (1.59-2.31) | [3] | 2 | medians met |
| P6, rate over static placement | B; 12 s | 1.004 (1.003-1.011); no migration | [0.995] | 0.99 | met |
| R5 after 6 billion launches | L | Paused 4.6 s; crashed a minute later 0.8 s | [4-10 s] | 10 s | met; checksum not compared |

| Figure to keep | Series | Result | Release | Floor | |
| --- | --- | --- | --- | --- | --- |
| `dunmere` replayed, explicit and implicit, % | B | 99.9988, 99.9991 in all runs | 99.47, 99.02, with migrations | 99.99 | met |
| Analyzed for a changed call among 30,400 and 304,000 | L | 48, 121 | 48, 121 | 100 | met, missed |
| Replayed with wet/dry changes, % | L | 99.93 | 99.93 | 99 | met |
| Period of 2 million launches | L | 100% in 639 MiB | 100% in 610 MiB | 99% in 640 MiB | met; 5% more memory |
| Loops of varying length, % | L | 99.98 | 99.98 | 97 | met |
| Slowest step over the first: `halo 1`, `wide_read` | A; 1 s | 1.0, 1.43 (1.10-1.77) | 1.0, 2.11 (1.90-2.22) | 3 | met |
| Tracing a stream with no repeats | A; 2 s | 1.02 (1.00-1.06) | 1.08 (1.06-1.12) | 1.10 | met |
| Replayed task, ns | B; 3 s | 55.1 (54.4-55.6) | 56.1 (55.8-56.7) | 63 | met |
| Another node's launch, ns | A; 3 s | 8.57 (8.52-8.57) | 8.52 (7.99-12.8) | 10 | met |
| Analyzed task, ns | A; 3 s | 531 (530-537) | 516 (511-517) | 700 | met; 3% slower |
| Subset that is used once, us | A; 3 s | 1.33 (1.27-1.42) | 1.24 (1.17-1.32) | 1.5 | met; 8% slower |
| `dunmere` at 800 tiles, efficiency, % | A; 16 s | 89.7 (89.5-91.1) | 90.0 (87.4-90.1) | 93 | missed by both |

## Observations

No miss was profiled.

- P5b was 0.71 (0.69-0.79) in an earlier series, and P1 0.86, 0.86 and 0.77. Whether the build or the machine explains the
  difference is unknown. The undisturbed `coastal` ran at about 130 steps/s here; `placement.py` sizes the run for 300.
- The storm replays only 56 to 65% of its tasks, with 41 to 71 migrations in 240 steps.
- MPI with `weighted` placement gave 15.1, 12.9 and 10.1 steps/s, and with `blocks` and 4 subcycles 9.9, in one run each. Cyclic
  placement gave 18.8, 17.2 and 14.9.
- On the loaded machine, the explicit `dunmere` replayed 99.58% on 2 nodes, and the release 99.86%.
- The first step of `wide_read` takes 13.0 ms (9.1-14.5) against the release's 8.9, which explains most of its lower ratio.
- One node of 16 workers takes 2.0 and 1.6 times MPI's time for the stencil, and 4.3 and 5.4 times for the solver.
- Before 817cbca, in series A, the replayed task took 59.0 ns against the release's 57.2.
- R5 ran `dunmere --tiles 800 --cells 32 --task-us 0:0 --steps 270000` on 4 nodes and a spare. The agent and program of one node
  were paused for 30 s. Its checksum is 991de8b04a4cb4cb. Node 0's peak memory was 45.9 MB at step 2,000 and 49.3 MB at the end, in
  another process after the two recoveries.

## Not measured

M6; the time and memory after 200,000 steps without failures; the replayed share of long periods while tiles move; and 1,000 local
nodes. Both series ran out of time during the six start-up runs, after 37 and 50 s.

A later series at a827fbd measured 1,000 local nodes after all, alternating with 0.3.0, with one step of `dunmere`: 6.7 s (6.6-7.0) and 28 MB, against
8.5 s (7.1-9.1) and 27 MB.
