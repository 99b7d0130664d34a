# Threads kept the scope of the code that had started them

Cases: `specs-openmp-pool-scope`. Found by a model tester of the part `specs`.

## How it showed

A task started an OpenMP team. The program's later parallel loop appended to files on every node.

## Cause

A thread's scope was fixed at its creation. A task's thread also used the issuing thread's position instead of the
task's.

## Fix

An OpenMP thread, and any thread that a task starts, refers to its creator. It works for the task that this thread is
running now, and otherwise for the program. A pool that is not an OpenMP team counts as a task's while any task runs,
since all workers may share it.

## Test

The case, and the threads in `LaunchContextTest`.

## Cost

A lock in each file call of such a thread.

## Rejected and left open

Open: a pool other than OpenMP's that the program has started keeps the program's scope inside tasks. It cannot be told
from the program's own background thread.
