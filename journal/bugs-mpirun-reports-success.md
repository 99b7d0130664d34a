# `mpirun --enable-recovery` exited with 0 after a failure

Case: admin-mpirun-reports-success-of-failed-run. Known as a limit, and shown by a model acting as a tester.

**Cause.** With that option, Open MPI ignores the statuses of its processes.

| Option, on Open MPI 4.1.4 | Result |
| --- | --- |
| `PMIx_Abort` with status 3 | The job ends, and mpirun exits with 0 |
| SIGTERM to mpirun | It exits with 1. Chosen |

One node on mpirun's machine sends the signal, 2 s after the whole run has failed or stopped.

**Cost.** Those 2 s, and the status is always 1.

**What remains.** A machine of mpirun without a node, and a refusal before the program starts: a node that is refused cannot know whether the others continue without it.
