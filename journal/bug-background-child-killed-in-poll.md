# A background child that waits in `poll` or for a lock is killed before it opens its file

Cases: background-child-killed-in-poll, background-child-killed-at-lock and streams-background-timeout-command-killed. Noted by the model that fixed
[the same bug for `sleep`](bug-background-child-killed-before-open.md).

**Symptom.** `./model; (perl -e 'select undef, undef, undef, 20'; echo done > archive.txt) &` ended with status 0 and no `archive.txt`.

**Cause.** Only `nanosleep` counted as a wait that ends by itself.

**Fix.** The agent reads each thread's system call from `/proc`. A call with a timeout, and a wait for a file lock, count as a sleep.

**Second fix.** A model tester of the part `streams` found that `timeout 3 tail -f log` and `alarm` have no timeout in their call. A POSIX timer and
`pause` now count too.

**Cost.** A leftover daemon that polls with a timeout delays the end of the run by 30 s.

**Remainder.** A wait without a timeout is that of `tail -f` too, so it is still killed at once.
