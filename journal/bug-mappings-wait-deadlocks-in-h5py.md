# A `wait` under a recursive lock hung the run

Case: mappings-wait-deadlocks-in-h5py. Found by a model tester of the part `mappings`.

**Cause.** `main` held the lock of h5py, which the tasks on other workers needed. Only a
[synchronous launch](bug-launches-synchronous-launch-deadlocks-in-h5py.md) detected that.

**Fix.** The run restarts with one worker if the issuing thread is in the runtime, and all tasks and all other threads of the program wait in a
private futex with no timeout, for two samples. A task that waits for a busy pool does not meet that condition.

**Cost.** A thread that samples the running tasks once a second.

**A further thread that sleeps or reads** might release the lock, so such a program still hung: mappings-wait-deadlocks-in-h5py-with-thread. Python's
calls of the runtime now ask h5py whether their thread holds its lock, and other threads then do not count. That costs a look-up for each call.
A timeout was rejected, since a task that waits for a pool of subprocesses would lose the other workers. Another library's lock is not covered.

**A mistake of the first fix.** The case hung in 2 of 21 runs. A Python task waited for its turn behind the blocked one, in a timed lock, which
counted as progress. Such a lock is now ignored.
