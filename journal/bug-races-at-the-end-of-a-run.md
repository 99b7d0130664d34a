# Two failures at the end of a run

Each showed once in the tests under AddressSanitizer on an overloaded machine. Neither has a test that fails reliably without its fix.

| Test | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `ANewCoordinatorGetsTheResultOfEveryChangeToOutputs` | A call on an object with an invalid vptr | A checkpoint's acknowledgement used the platform after `exit` had destroyed it | The platform, its disk and its network are never destroyed |
| `ARedirectionOfAWrapperContinuesAfterARecovery` | A further entry in the working directory. 84 runs did not repeat it | By reading: the launcher kills agents 2 s after their last event, which a slow fsync can precede, so the journal's link stays | After a success, the local launcher removes that link too |
