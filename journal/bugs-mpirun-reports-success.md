# `mpirun --enable-recovery` exited with 0 after a failure

Case: admin-mpirun-reports-success-of-failed-run. Known as a limit, and shown by a model acting as a tester.

**Cause.** With that option, Open MPI ignores the statuses of its processes.

| Option, on Open MPI 4.1.4 | Result |
| --- | --- |
| `PMIx_Abort` with status 3 | The job ends, and mpirun exits with 0 |
| SIGTERM to mpirun | It exits with 1. Chosen |

One node on mpirun's machine sends the signal, 2 s after the whole run has failed or stopped, or after it has refused the command (launchers-mpirun-reports-success-of-refusal). The latter also ends a job
in which only that machine cannot start, before any work is done.

**Cost.** Those 2 s, and the status is always 1.

**What remains.** A machine of mpirun without a node: no process of the run can signal it.
