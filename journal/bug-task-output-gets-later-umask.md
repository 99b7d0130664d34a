# An output gets the umask that `main` sets after its launch

Test: `LaunchContextTest.TasksSeeWhatTheySeeInASequentialRun`, which showed it once under ThreadSanitizer on an overloaded machine.

**Symptom.** One output had the mode 0600 instead of 0664.

**Cause.** By reading, and not reproduced again: the server lets a task create its file itself while the umask is that of its launch, and `main`
can change it between that reply and the task's `open`.

**Fix.** `umask` outside tasks waits for the creations that are in flight, for at most a second.

**Rejected.** If the server created every file of a task, a full disk would end the run instead of failing that call.
