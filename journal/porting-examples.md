# The porting examples against MPI (M8)

The target is 1.0 times MPI's time. It is missed at 859fdee.

`benchmarks/compare_ports.py` times their loops with default options and one tile for each core. These are single runs on 8
cores of a 32-core AMD EPYC virtual machine that was loaded by other work, against Open MPI over shared memory:

| Program and arguments | MPI | 8 nodes, over MPI's time | 1 node of 8 workers |
| --- | --- | --- | --- |
| `advection 128 1400000` | 15.6 s | 1.90 | 1.06 |
| `advection 4096 2000` | 13.8 s | 1.15 | 1.16 |
| `poisson 64 1200` | 4.4 s | 3.73 | 2.24 |
| `poisson 1024 15` | 14.9 s | 1.34 | 2.08 |

## A kernel three times slower on several nodes

`advection 4096 200` took 3.1 s on 8 nodes, and 1.0 to 1.3 s on MPI and on one node of 8 workers. The profile showed no idle time:
the same kernel took 14.1 ms instead of 4.8.

| Guess | Test | Result |
| --- | --- | --- |
| The balancer or checkpoints | `--placement static --checkpoint-interval 0` | No change |
| gfortran copies the pointer into the explicit-shape argument | `perf` | No copy |
| Two fields at the same page offset alias in the cache | Offset each field's storage by its slot | No change; removed |
| The vector registers' state, since the one task before the first message was not slow | `xgetbv` with ECX 1 in a task | 0xe6 after a message, 0xa2 before |

Debian's libxxhash 0.8.1 returns from its dispatched AVX code without `vzeroupper`. After one was added to the frame checksum, the
ratio fell from 3.2 to 1.00 and 1.13 in two runs.

## What remains

- `poisson 64` has three tasks of about a microsecond, two reductions and a halo in each iteration. On 8 nodes about half of the
  samples are in polling, and no other runtime function exceeds 5%. On 8 workers, half are in `wait_for_work`.
- `poisson 1024` on 8 workers takes 1.4 to 2.9 times MPI's time although its tasks are long. The cause was not found.
- Three of seven later runs on 8 nodes took 3.6 to 6.9 times MPI's time, and the others 1.2 to 1.7. That happened without
  checkpoints and without the balancer too. Compilers were seen on the same cores right afterwards, so all
  figures of this page need repeating on a quiet machine.
