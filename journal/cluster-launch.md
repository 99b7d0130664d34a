# Starting nodes on other machines

**Problem.** Each node needs the host list, free ports and the secret. A lost node must not end the job, a shared file
system cannot be assumed, and the secret may not be on a command line.

All figures come from four hosts made of namespaces on one 32-core machine, with Slurm 22.05, Open MPI 4.1 and OpenSSH.
The load average was 40 to 95. Nothing was measured on a real network or above 32 nodes.

## One connection for each node

| Option | Verdict |
| --- | --- |
| One `srun` with a task on each host | Not built. It cannot restart one task, and all tasks share one standard output |
| Secret and addresses in files of the run directory | Not built. It needs a shared file system |
| Secret in the environment | Not built. The program and all its children would inherit it |
| One `ssh` or `srun` for each node, with a line protocol on its standard streams | Chosen. One code path serves both, and restarts too |

Setup has two rounds: each host checks the program and the directory and reserves ports, and only then do all receive
the list and the secret. Nothing that the user typed is in the remote command line, so only the path of `reprise` needs
quoting. The price is one process on the launcher's host and one Slurm step for each node.

Seconds for a whole run of one step, three runs each:

| Nodes | Local | ssh | srun |
| --- | --- | --- | --- |
| 4 | 0.27 to 0.31 | 0.38 to 0.43 | 0.52 to 0.64 |
| 32 | 0.62 to 0.94 | 0.79 to 0.86 | 0.93 to 1.00 |

## Output in transit

A checkpoint is committed once the output before it is printed. Locally, a write to the launcher's socket is enough.
Through ssh it is not: with the coordinator's `ssh` suspended for 2 s and then killed, the run's output was wrong. The
launcher now acknowledges each batch of lines. On loopback that costs nothing measurable (2.9 to 3.2 s with it, 3.1 to
3.3 s without).

The coordinator commits only when its event queue is empty, which may never happen with a slow acknowledgement. Two
changes address that. On loopback neither showed any gain, and the kernel had no netem, so a 10 ms sleep was put after
each acknowledgement. The program printed a line every 3 ms and asked for a checkpoint every 0.2 s.

| Variant | Last checkpoint, of 9,000 tasks, in three runs |
| --- | --- |
| Both changes | 8,793; 8,316; 7,920 |
| Queued lines are not merged into one event | 3,483; 3,870; 486 |
| Later lines are not held back while a commit waits | None; none; none |

`seq 1000000` takes 0.8 to 1.0 s locally, 0.9 s through ssh and 1.6 to 1.9 s through srun.

## Signals

- ssh does not forward SIGTERM, and srun answers it by killing its step, so the stop request travels as a line.
- Wrong guess: `scancel` and preemption would therefore prevent the final checkpoint, since they signal the batch step
  that holds the `srun` processes. They do not: the steps outlasted a 6 s task and saved. Only `proctrack/linuxproc`
  was tried.
- Wrong guess: `mpirun --mca odls_base_sigkill_timeout 8` would leave time for a final checkpoint after SIGTERM. None
  was saved. The likely cause is that Open MPI stops forwarding standard output while it waits. Agents now also accept
  SIGUSR1, which `mpirun` merely forwards.
- The batch script asks for SIGUSR1 rather than SIGTERM before the time limit, so that it does not requeue after
  `scancel`.

## `reprise node` under mpirun

Open MPI gives a process its rank but not the other hosts. A rendezvous in the run directory needs a shared file system
and leaves stale files. PMIx needs neither, serves `srun --mpi=pmix` too, and carries the ports and the secret, at the
price of linking libpmix. The node finalizes PMIx before the run starts, so that its death is not a PMIx failure.

## Found by trying

- `SLURM_LABELIO=1` in the user's environment made srun insert labels into long protocol lines. The launcher now unsets
  the variables that alter srun's streams.
- One `mpirun` inside `salloc` printed nothing for 20 s, just after that failure. It did not recur in 17 runs. The
  failed launcher had killed its `srun` processes, so their hosts were probably still allocated. A bad line now ends
  the run in the orderly way.
