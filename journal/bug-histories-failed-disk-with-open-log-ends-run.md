# The failed disk of rank 0 ends a run that keeps a log open

Case: histories-failed-disk-with-open-log-ends-run. Found by a model tester of the part `histories`.

**Symptom.** Status 1 despite a spare, if `main` checks its writes. A Python program was reported as diverged.

**Cause.** The disk was probed only when the file server or an output failed. The server ignored the failed write of a real file.

**Fix.** It probes the node's disk before the program sees EIO or EROFS from a write, or EROFS from a path call. If the disk has failed, the program is killed and the node leaves.

**Rejected.** A probe at the program's exit comes too late: the unwinding of an exception has already made the nodes diverge.

**Cost.** One fsync for each such error.

**Limit.** An error that first shows in `read`, `fsync` or `close` is still the program's.
