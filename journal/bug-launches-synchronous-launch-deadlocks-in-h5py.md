# A synchronous launch under a recursive lock hung the run

Case: launches-synchronous-launch-deadlocks-in-h5py, found by a model tester of the part `launches`. A regression of synchronous launches.

**Symptom.** `main` launched tasks from the callback of h5py's `visit`, and the run hung.

**Cause.** The launch waited for tasks on other workers, which waited for h5py's global lock. `--sequential` runs them on the thread that holds it.

**Fix.** If all running tasks of a synchronous launch wait for a lock between two samples, the run restarts with one worker on each node, which
is the issuing thread. A later `--resume` starts with all workers again.

**Cost.** A second recovery, and the parallelism within a node. That also happens if all running tasks wait that long for a thread pool.

**Rejected.** One worker for all synchronous launches would slow the programs that hold no lock. A launch that returns at the stall would let
`main` change the file under its tasks.
