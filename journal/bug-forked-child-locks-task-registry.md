# A forked child hangs in `exit` on the registry of task threads

Found by a model developer, when `Python.AForkedChildMayExitInEveryLanguage` hung once in a full test run. Class 2.

**Cause.** `exit` destroys the thread's registration, which locked the registry's mutex. If the watchdog thread held that
mutex at the `fork`, the child's copy stayed locked for ever.

**Fix.** A forked child leaves the registry alone. The other `thread_local` destructors were read: they only free memory, or
already test for a forked child.

**Test.** `TaskWatchdog.ForkedChildExitsWhileAnotherThreadSamplesTheTasks` keeps the mutex busy, and fails without the fix.

**Cost.** None.
