# An agent whose disk had failed used freed memory

Case: history-failed-disk-agent-use-after-free. Found by a model tester of the part `history`.

**Symptom.** It printed heap bytes and crashed, or never exited.

**Cause.** An exception in the clean-up destroyed the host object under its detached threads.

**Fix.** The clean-up reports its error, and the process exits with the run's status.

**Tests.** The case.

**Cost.** None.
