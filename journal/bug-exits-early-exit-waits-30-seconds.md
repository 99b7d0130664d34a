# A run idled for 30 s after a process had exited

Case: exits-early-exit-waits-30-seconds. Found by a model tester of the part `exits`. A regression of
[the wait for rank 0](bug-ledgers-failure-status-kills-slower-rank-0.md).

**Symptom.** After `_exit()`, or `exit()` on a task's thread, the status came 30 s late.

**Cause.** Only a broken connection showed that another node needed the exited one, and there was no connection yet.

**Fix.** A program's periodic report says whether its runtime has been idle for a second. After another node's exit before the end of its `Runtime`, such a report of rank 0 ends the
run. Rank 0 sends none while its own code runs, so it can still write its dump.

**Cost.** A rank 0 that waits that long for a healthy node, and would then have exited by itself, is ended too, as in 0.4.0.
