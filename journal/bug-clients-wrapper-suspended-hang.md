# A suspended program under a script hangs the run

Cases: clients-wrapper-suspended-hang, faults-wrapper-hides-paused-program. Found by model testing of the part `clients` and `faults`.

**Symptom.** After SIGSTOP to the model, the run stayed at 0 tasks/s.

**Cause.** The agent checked only its direct child. It now checks the program, the shells above it and its filters.

**Fix.** The agent supervises the process that has joined the run. [The entry on stops](bug-clients-wrapper-continues-after-stop.md) has the design, its cost and the
rejected options.

**Tests.** The cases, and `WrapperScript.RecoversFromAKilledOrSuspendedFilter`.
