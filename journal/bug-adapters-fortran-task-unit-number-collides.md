# Fortran tasks that opened one unit number closed each other's files

- Cases: adapters-fortran-task-unit-number-collides, adapters-fortran-task-closes-program-unit for the program's units, and
  adapters-fortran-tasks-share-input-unit. They fail on 3920f81 too
- Finder: a model tester of the part `adapters`
- Symptom: With `open (10, file=path)` in a task, empty or mixed outputs were published and rows went to `fort.10`, with status 0.
- Cause: libgfortran has one table of units, and an OPEN closes the file that its unit had.
- Fix: An OPEN of a number that another running task has open, or the program has opened since the launch, gets a free number, and the replacements of libgfortran's
  statements and intrinsics translate to it. Without such a collision, libgfortran sees the program's own numbers.
  Under a C or C++ main program or `-std=f2008`, libgfortran refuses to open a file twice. An OPEN of the same path then waits for the task
  that has it open, and shares a unit that the program or a finished task has, as before.
- Cost: A mutex and a look-up for each statement on a numbered unit, and 24 more exported replacements.
- Rejected: A lock for each number. Tasks may open two units in opposite orders, and the program may wait for a task while it has the unit open.
- Failed attempt: Any OPEN first inherited a unit that a finished task had left open. After a CLOSE, a task could then get the file and
  position of a task of another worker. Inheriting it only on the same thread changed programs with no concurrent use, so that now
  holds only for a scratch file. Tasks that leave an input open and rely on a CLOSE before their OPEN still race.
- Regressions, found by a model tester of the part `branches`: A unit that a finished task had left open survived the program's OPEN and CLOSE
  (branches-fortran-reopen-keeps-position, branches-fortran-program-thread-writes-task-file). Those now close it. A task that opened the program's
  file missed its buffered rows (branches-fortran-task-misses-buffered-rows), and now continues with that unit.
- From the same tester: A task's CLOSE hit a unit that the program had opened after the launch (branches-fortran-task-close-hits-program).
  A connection now has the position of its OPEN.
- Remainder: A static libgfortran bypasses the replacements, and adapters-fortran-static-units-collide is expected to fail.
  A task's OpenMP threads get the unit of the latest OPEN, as before.
- A model tester of the part `units` found four more regressions in programs with no concurrent use: units-convert-unit-ignored,
  units-inquire-hides-kept-unit, units-repeated-open-differs-by-worker and units-task-open-keeps-program-unit. They pass since only a concurrent
  use gets a substitute. By reading, `GFORTRAN_CONVERT_UNIT` still misses a substitute number.
- Open, from the same tester, and on 3920f81 too. No fix was attempted, and both cases are expected to fail. The program's CLOSE is not recorded
  for earlier tasks that have yet to finish (units-close-misses-running-task). Its WRITE to an unconnected number goes to the latest connection,
  even that of a running task (units-implicit-unit-writes-task-file).
- Later finds, by a model tester of the part `numbers`, both class 1 and fixed. In numbers-close-races-with-open, the `CLOSE` of an unconnected unit ended
  the connection that another task was opening; it now reserves the number. In numbers-reopen-hides-program-unit, a regression of this fix, a task that repeated
  the program's `OPEN` hid the unit from the program's `INQUIRE`; such a connection now stays visible. Leaving it to the program was rejected, since two
  tasks would then share one position.

[process-state-of-tasks.md](process-state-of-tasks.md) has replaced this design.
