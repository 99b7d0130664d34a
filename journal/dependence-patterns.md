# METG of six dependence patterns against MPI (M6)

## Method

`reprise-bench pattern --tiles 128 --launch index` on 8 one-worker nodes, against `reprise-bench-mpi` on 8 ranks, at
f6ba6d0. METG is the elapsed core time for each task at 50% efficiency. Four measurements ran at once on disjoint cores of
an otherwise idle 32-core VM, and every checksum was compared with the sequential one. Reprise's final runs lasted 10 s.
MPI's lasted 3 s, because the sequential run that checks one takes many times as long. MPI used the faster of two
exchanges: aggregated, and either separate messages (ring, nearest) or an all-gather.

| Pattern | Reprise, us: median of 3 (range) | MPI, us | Ratio |
| --- | --- | --- | --- |
| ring | 0.79 (0.65-1.08) | 0.19 (0.19-0.20) | 4.1 |
| nearest | 1.12 (1.10-1.18) | 0.17 (0.16-0.21) | 6.7 |
| spread | 3.96 (3.72-4.39) | 0.51 (0.50-0.61) | 7.8 |
| butterfly | 1.37 (1.30-1.57) | The measurement exceeded its 70 s three times; cause not found | |
| random | 12.2 (9.0-13.6) | 0.67 (0.65-0.71) | 18 |
| all-to-all | 18.4 (16.5-20.3) | 0.97 (0.95-1.02) | 19 |

The target is a geometric mean of 0.5, and at most 1.25 on any pattern. The five ratios have a mean of 9.4: a miss.

## Why

MPI's round on a ring costs 1.5 us, which is one exchange. A ratio of 0.5 would leave 48 ns for each task, messages
included, and a replayed launch alone takes 51 ns.

Reprise has one send and one receive operation for each tile and peer: 224 in a node's round of all-to-all, where MPI makes
one call. Frames are shared, but each operation is linked, scheduled and matched by itself. The profiles are flat:

| Pattern | Largest shares of the CPU time, on cores that other jobs also used |
| --- | --- |
| ring | Polling 30%, `run_on_issuer` 16%, `release` 6% |
| spread | Polling 23%, receiving 13%, `run_on_issuer` 7%, linking and invalidating 7% |
| random | Sleeping and waking 19%, `receive_transfer` 10%, `send_slice` 7%, `run_on_issuer` 5% |

Not tried: one transfer for all tiles that a launch moves between two nodes. It would change how transfers are named.

On shared cores the nodes stop spinning, and a round of random or all-to-all took about 800 us.

## Launches from C and Fortran

`launch-cost` in the same three runs, median CPU time in nanoseconds:

| Replayed launch | C++ | C | Fortran |
| --- | --- | --- | --- |
| Local, with its task | 51 | 118 | 115 |
| Of another node | 8.8 | 22 | 23 |
