# A disk that hangs stopped the run or its checkpoints

Cases: traces-coordinator-hung-disk-hangs-run, traces-spare-hung-disk-stops-checkpoints. Found by a model tester of the part `traces`.

**Symptom.** With a frozen file system on the coordinator, or on a spare that holds the third copy, no checkpoint followed and no node was replaced.

**Cause.** An agent left the run only when a write of its state returned an error. A hanging write returns none, and the next write belongs to a commit that the disk prevents.

**Fix.** In a run with automatic checkpoints, a member writes its state again after 10 s without a successful write. A write that takes 30 s, or 8 failure timeouts if that is longer,
counts as an error until it returns.

**Failed attempt.** Writing only while no write was pending missed the spare, whose pending write of the number of printed lines did not count for its membership.

**Tests.** The cases.

**Cost.** Two fsyncs on each node every 10 s if checkpoints are rarer. A file system that stalls for over 30 s now costs a restart, where the run used to wait.

The same fix covers traces-spare-failed-disk-blocks-stop, of the same tester, in which the spare's disk returns EIO and SIGTERM did not stop the run.
