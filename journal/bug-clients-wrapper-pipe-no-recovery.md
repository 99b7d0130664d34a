# A killed program in a pipeline ends the run

Cases: clients-wrapper-pipe-no-recovery, faults-wrapper-hides-killed-program. Found by model testing of the part `clients` and `faults`.

**Symptom.** With `./model | tee log`, SIGKILL gave status 1 and no recovery.

**Cause.** The signal was inferred from the script's status, which is that of its last command. A killed filter went unnoticed too.

**Fix.** The agent supervises the process that has joined the run. [The entry on stops](bug-clients-wrapper-continues-after-stop.md) has the design, its cost and the
rejected options.

**Tests.** The cases, and `KilledProgram.*`, `WrapperScript.RecoversFromAKilledOrSuspendedFilter`.
