# The failed disk of rank 0 ends a run that keeps a log open

Case: histories-failed-disk-with-open-log-ends-run, which is expected to stop. Found by a model tester of the part `histories`.

**Symptom.** Status 1 despite a spare, if `main` checks its writes. A Python program is reported as diverged.

**Cause.** The disk is probed only when the file server or an output fails. A write to an open descriptor passes neither, so `ProgramMonitor` takes the exit for the program's own error.

**Fix.** None, and none was tried. A failed exit needs the same probe, but not on the agent's event loop, where its fsync would delay heartbeats.
