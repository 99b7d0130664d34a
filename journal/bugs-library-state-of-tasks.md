# Tasks shared the state of a library

Fortran units, `sys.stdout`, netCDF4 and NumPy's error state belong to the process or the thread, not to a task. See [the decision](process-state-of-tasks.md).

## Fortran tasks that opened one unit number closed each other's files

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

## Python tasks that call netCDF4 failed or crashed

- Cases: adapters-python-netcdf-tasks-race, which fails on 3920f81 too, and adapters-python-netcdf-program-races, which is expected to fail
- Finder: a model tester of the part `adapters`
- Symptom: A NetCDF error or SIGSEGV, with several workers and no fault.
- Cause: netCDF4 releases the GIL in calls of libnetcdf, which is not thread-safe, and tasks of over 200 us ran concurrently.
- Fix: Once that module is imported, every Python task waits for its turn, as short ones do.
- Cost: Such a program's tasks no longer overlap while NumPy has released the GIL.
- Open: `main` is not excluded. A restart with one worker would do that, but would also slow the compiled tasks of every model whose Python
  part imports the module.
- Open, from a model tester of the part `branches`: Tasks that already run at the first import stay concurrent. No fix was attempted.
  branches-python-late-netcdf-import-races is expected to fail.

[process-state-of-tasks.md](process-state-of-tasks.md) has replaced this design.

## A task's line for a reopened unit 6 goes to standard output instead of the unit's file

- Cases: bindings-fortran-reopened-unit
- Finder: a model tester of the part `bindings`
- Trigger: `open (6, file='model.log')`, and a task that prints while the program is in any `print`.
- Expected: both lines in model.log.
- Got: the task's line is on standard output, with status 0. Started as `./model`, with plain `print` loops on both sides, 1,134
  of 20,000 lines went there. With `./model > file` and no `open`, the lines of one task were out of order in 1 of 2 runs, since
  the substitute bypasses the buffer of unit 6.
- Cause, as the tester read it: `StandardUnit::end_statement` (bindings/fortran/standard_units.cpp) copies the substitute to
  descriptor 1 or 2, whatever the unit is connected to.
- Fix: A regression of the fix of clients-fortran-print-deadlock. A task uses the substitute unit only after the program has
  stayed in one statement for 2 s.
- Test: `Bugs.bindings-fortran-reopened-unit`

## With `-static-libgfortran`, `flush (unit)` ends the run, and `call flush(unit)` does nothing

- Cases: bindings-static-libgfortran-flush
- Finder: a model tester of the part `bindings`
- Trigger: A Fortran program that flushes a file and is linked with `-static-libgfortran`.
- Expected: Status 0 and a flushed file.
- Got: "Fortran runtime error: Specified UNIT in FLUSH is not connected", and status 2. `call flush(unit)` silently leaves the
  data in the buffer: a child process that reads the file afterwards finds 0 bytes.
- Cause, as the tester read it: bindings/fortran/standard_units.cpp exports `_gfortran_st_flush` and `_gfortran_flush_i4`.
  libreprise precedes libgfortran.a on the link line, so the program binds them to libreprise, which forwards to the shared
  libgfortran. That copy has another unit table. By reading: the program takes `_gfortran_st_write` from the archive, so the print
  deadlock remains too, and a library with a bundled libgfortran (a SciPy wheel in an embedded interpreter) mixes two copies
  likewise.
- Fix: A regression of the fix of clients-fortran-print-deadlock. The wrappers of `flush` were removed.
- Test: `Bugs.bindings-static-libgfortran-flush`

## `np.errstate` on another thread disables the error state of a task

- Case: clients-python-error-state-disabled
- Finder: a model tester of the part `clients`
- Symptom: A task under `divide="raise"` got `inf` in place of an exception, while `main` used `np.errstate(under="ignore")`.
- Cause: NumPy 1 uses the default state on all threads while a global counter is 0. Each setting of that state decrements it.
- Fix: The module wraps `numpy.core.umath.seterrobj`, and sets another state before each change. NumPy 2 needs nothing.
- Cost: One more call for each change of the state, and NumPy reads the thread's state for each operation.

## A Fortran task's background command is not run if it ends with a here-document or a null character

- Case: entries-fortran-background-command-not-run. It is a regression of 2d5fdcef
- Finder: a model tester of the part `entries`
- Cause: The command was put in parentheses with its padding, which broke the delimiter, and a null character cut off the closing one.
- Fix: It is trimmed first.

## The lines of a Python `main` are lost while a task uses `contextlib.redirect_stdout`

- Case: models-task-redirect-loses-lines, and tests/python/redirection_test.py. It fails on 3920f81 too
- Finder: a model tester of the part `models`
- Cause: `sys.stdout` belongs to the process. Two tasks that overlap could also leave one's target in it for good.
- Fix: With several workers, a task's redirection installs a `StreamRouter`, which selects the stream by thread. The last task to leave
  removes it. One worker and `--sequential` use `contextlib` as it is.
- Cost: Meanwhile `sys.stdout` is neither the target nor an instance of its class. Threads other than the main one and the workers
  follow the latest redirection, as before.
- Remainder: A task that assigns to `sys.stdout`, or replaces descriptor 1, still changes a global variable of the process.
- Rejected: A subclass for the module `sys` would see assignments, but importlib creates every module with `type(sys)`. Pausing `main`
  would deadlock while it waits for the task's output file.
- Regression, found by a model tester of the part `times`: A saved `sys.stdout` followed a nested redirection. Each level of nesting now has
  its own router. Case: times-saved-stream-follows-inner-redirect. A stream that a task saves and uses after its `with` block still
  does not reach that target.
- From the same tester, and on 3920f81 too: A redirection of `main` replaced the router, and took the lines of a task that redirected at that
  time. So did its end. The tasks' targets now belong to the stream's name, and `main` changes only the stream behind the router.
  Case: times-main-redirect-takes-task-lines.
- Regression of that, found by a model tester of the part `entries`: Another thread's own redirection captured nothing while a task redirected.
  Such a thread now follows its own redirection, or else the latest of any thread. Case: entries-thread-redirect-ignored.
- Open case: limits-task-assigns-stdout, for an assignment to `sys.stdout`. A prototype of the subclass, whose `__new__` returns a plain module, sees
  the assignments and imports correctly. But `type(sys) is ModuleType` and `isinstance(module, type(sys))` become false in every program with
  several workers, and a metaclass repairs only the second. It was dropped for that reason.
- From a model tester of the part `finals`: So a task's thread followed a later redirection of `main`, as on 3920f81. `Thread.start` now
  records the task that calls it, and the thread follows that task while it redirects. A thread of a pool that `main` or an earlier task has
  started still follows the latest redirection, since it may work for anyone. Case: finals-main-redirect-takes-task-thread-lines.

[process-state-of-tasks.md](process-state-of-tasks.md) has replaced this design.

## Before Fortran 2018, a task continues in a file that the program has opened after its launch

Case: units-f2008-task-shares-program-unit, which is expected to fail. Found by a model tester of the part `units`. Class 1, also in 0.4.0.

**Symptom.** The program and a task open one file as unit 10 at the same time, and the task reads the second row as its first.

**Cause.** Under `-std=f2008`, or a C or C++ main program, libgfortran refuses to open a file twice. `UnitTable::wait_for_file` then gives the
task the program's connection, whenever that was opened.

**Fix.** None was attempted. The task could wait for the program's `CLOSE`, but the program may be waiting for that task.

[process-state-of-tasks.md](process-state-of-tasks.md) has replaced this design.
