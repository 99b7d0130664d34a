# A takeover replaced another job's log without a backup

Test: `AFileOfAnotherJobWithEqualAttributesGetsABackup`. Found through `AnAppendDoesNotContinueTheFileOfAnotherJob`, which failed in 9 of 84 runs.

**Cause.** The checkpoint restores the earlier content of a continued log, with its time. If the new machine's own file had that size and time, it counted
as the restored original, which needs no backup. The test wrote both files within one tick of the clock now and then.

**Fix.** That machine's file is moved to the backups when the original is restored.

**Cost.** None.
