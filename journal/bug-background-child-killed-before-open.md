# A background child that sleeps before it opens its file is killed, and the run succeeds without that file

- Case: background-child-killed-before-open, which fails on 3920f81 too, and `WrapperScript.EndsAMonitorLoopBetweenItsWrites`
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: At the end of the command, a process that neither computes nor has a file open for writing counted as idle.
- Fix: Rank 0 also waits up to 30 s while a process sleeps, except for a `sleep` whose parent has ended. The limit for writers now counts from
  the last pause, so a monitor loop is ended between two writes, and does not fail the run.
- Cost: A script that leaves a monitor loop or a watchdog running ends 30 s later.
- Rejected: Ending a process at its second sleep. `for i in 1 2 3; do sleep 1; ...; done` looks like a monitor until it ends.
- Remainder: A child that sleeps or computes for more than 30 s before it opens its file cannot be told from one that never ends. Nor can one
  that waits without a timeout, as `tail -f` and daemons do. [Other waits](bug-background-child-killed-in-poll.md) count as a sleep.

The case background-child-killed-after-timeout shows the remainder, and is expected to fail.
