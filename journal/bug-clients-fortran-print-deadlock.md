# A blocking call inside `print` deadlocks with a task that prints

Case: clients-fortran-print-deadlock. Found by a model tester of the part `clients`.

**Symptom.** `print *, reprise_compute_checksum()` never returned, also without the launcher.

**Cause.** libgfortran locks a unit for the whole statement.

**Fix.** libreprise replaces libgfortran's functions for `write` and `flush`. While the program is in a statement on
unit 6 or 0, a task gets a substitute unit on a memory file, whose text is copied to the descriptor after the statement.
A task never waits for the program. The preloaded library no longer looks up those two units in a task, which took the
same lock.

**Attempts.** In the preloaded library, the fix would have missed a direct start. Opening the substitute on `/dev/null`
can take the lock of unit 6, since `open` looks for a unit with the same file.

**Second version.** The substitute took lines from a reopened unit 6, so a task now uses it only after the program has
stayed in one statement for 2 s. The wrappers of `flush` were removed, because they broke `-static-libgfortran`: a task
that flushes the unit while the program waits in a statement still hangs.

**Tests.** `FortranStatements.TaskMayPrintWhileTheProgramWaitsInAStatement`.

**Cost.** Two atomic operations for each statement. `call flush()` without a unit, and an OpenMP thread of a task, still
wait for the unit.
