# Packages, the finite check, and Slurm, etcd and NFS as sites run them

## The finite check

The state before a task is gone when it returns, so the check scans a written view before and after it. One flag for each field cannot
replace the first scan: writes, loads, restores and migrations on any node can bring in a NaN.

| Share of the scans in `coastal`'s samples (perf, one worker, a loaded machine) | SSE2 | With AVX2 and AVX-512 clones |
| --- | --- | --- |
| Explicit, built-in mesh | 6.3% | 3.2% |
| Explicit, `--refine 2` | 8.2% | 6.8% |
| Implicit, `--refine 2` | 17% | 13.5% |

Three causes made the implicit solver 25 to 95% slower on 16 workers, although these shares suggested 12 to 14%:

- The check turned off compiled schedules, since they run plain tasks without it. With the check, no task is now plain.
- Each written view took one mutex and one reference count for its field. The last field of a slot is now an atomic pointer.
- The first scan was half of the scans' cost. It is now omitted if the same view was finite after its last writer, and the field's version on this node is unchanged.
  A task that is not scanned, or leaves a NaN, increases that version. A fold or a write across nodes turns the omission off for the field.
  Restores and migrations need nothing, since they replace the views' plans.

We timed the tasks of one run, which switched between the variants at random every 101 tasks (`--refine 3 --tiles 82`, 2 workers, a loaded machine).

| Added time in tasks | Implicit | Explicit |
| --- | --- | --- |
| Both scans, in three runs | 15.6%, 16.4%, 10.3% | 9.6%, 7.0%, 8.7% |
| Never the first, which is wrong, in the first two runs | 9.2%, 8.2% | 7.3%, 4.5% |
| The first only when needed, in the third | 6.8% | 4.6% |
| Both, with aligned loads in four streams or with prefetching, in the second. Not kept | 13.0%, 15.9% | 7.1%, 7.6% |

Floating-point flags cannot replace the second scan: a task that assigns NaN, or uses a NaN argument, raises none.

Before these changes, the bookkeeping added 0.7 to 3% on one worker.

Land is the hard part. With two time levels, the second one turns from 0 into NaN in the first step. Exempting fresh fields
would miss a division by zero in the first step. Floating-point flags fail because NumPy clears them, and the sign of a NaN
differs between libraries. The rule is therefore that a cell does not count if an input is non-finite at the same cell. Its
first version ignored components, so a record with one NaN member hid all others. A task that assigns land needs `--allow-non-finite`.

## etcd

A record with 365 named checkpoints has 67 KB, and each commit sent it twice. Moving the list out of the record would change
the agents' state too. Instead the client stores a zstd difference from a base key, and compares hashes. In the cases of the
study, a member has 39 MiB instead of 380, and a quota of 16 MiB holds 718 revisions. The run does not compact a site's etcd,
since that affects all of its clients. So a site without compaction still fills, after millions of checkpoints.

The gateway refuses every certificate with a common name, so those use gRPC. libcurl would add its libraries to each of 1,000
agents' start, and gRPC's own library is far larger; nghttp2 and two message types suffice. conda-forge's mirror had no protozero.

## One srun

Multiplexing over srun's own streams was rejected: it broadcasts input, and a dead host would block the heartbeats of all others.
Hosts connect back over TLS instead. A host that fails twice gets its own srun, which also covers a firewall.

A step on some hosts of a job with `--gpus` inherits the job's total, even without `SLURM_GPUS`. It needs `--gpus-per-node`.

## MPI_Init

`OMPI_MCA_schizo=^slurm` was not enough: Open MPI 4's singleton refuses `SLURM_NODELIST` by itself. Tried by hand: MPICH's and
Open MPI 5's `mpirun`, and a recovery and a resume with Open MPI 4.

## Locks

Asking whether the holder's host answers would need a port, and a firewall looks like a dead host. So the lock is a lease, as in
NFSv4. The price is that a run which is paused on another host for 30 s loses its directory to a `--resume`, and exits up to 5 s after it continues.

## Packages

The wheel installs the tree of `cmake --install` below the environment's prefix. Entry points would put Python in front of
`coastal`, which the runtime would take for a wrapper. The toolchain stage of CI builds through pip, so packaging costs no further compile.
