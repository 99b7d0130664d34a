# The program waited for a task under a lock that the task needed

A blocking call, or a file call that waits for an output, ran inside a library's critical section.

## `print *, reprise_compute_checksum()` still hangs if an OpenMP thread of a task prints

- Cases: bindings-fortran-openmp-print-deadlock
- Finder: a model tester of the part `bindings`
- Trigger: `--task-threads 2`, and a warning that is printed inside a parallel loop of a pending task.
- Expected: Status 0.
- Got: The run hangs: "task ... has not returned after 10 s".
- Cause, as the tester read it: `StandardUnit::begin_statement` (bindings/fortran/standard_units.cpp) tests the thread-local
  `active_task`, which is empty in the other threads of an OpenMP team, so they count as the program and wait for the lock of unit
  6.
- Fix: Only the issuing thread counts as the program, since no other can wait for tasks. A thread records in which role it
  has begun a statement, so that a nested statement keeps that role.
- Cost: Another thread of the program also gets the substitute unit if a statement of `main` takes over 2 s.

## A blocking call inside `print` deadlocks with a task that prints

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

## A file call waited for a task under a lock that the task needed

Cases: `clients-h5py-deadlock`, `clients-import-lock-deadlock`, `specs-python-fork-import-lock`. Found by a model tester
of the part `clients`.

### How it showed

`h5py.File`, an `import` and `os.fork` hung after a launch whose task used the same library or imported a module.

### Cause

The call waits for outputs while it holds a lock that the runtime cannot see.

### Fix

While a file call waits for new outputs, a `StallDetector` samples the workers. A task that sleeps in a futex and uses
no CPU time between two samples makes the run restart with synchronous outputs, after which no call waits for a task. A
node that only waits for rank 0 no longer waits for its own tasks.

### Test

The cases.

### Cost

2 s and one recovery. A task that legitimately waits for a lock that long causes the same.

### Rejected and left open

Releasing more locks during the wait cannot cover every library.

Open: the issuing thread can still run a task in the middle of a library's call, if that library's lock is recursive. A
library that waits by spinning or by a file lock is not detected.

### A second hang

With that fix, `clients-import-lock-deadlock` still hung in 3 of 10 runs. By reading, Python's importer had listed the
directory in `main` on one node only, which then waited for rank 0 to look at the same outputs. In a directory with modules,
a node now takes a confirmed output from the real directory. The case then passed 20 of 20 runs.

## Opening an output under `lock_library` deadlocked

Cases: `clients-library-lock-deadlock`, `specs-library-lock-deadlock`. Found by a model tester of the part `clients`.

### How it showed

The program followed the manual: it locked the library, and opened an earlier task's file. The run hung.

### Cause

The `open` waited for a task that needed the lock. With one worker, it ran that task in the middle of the library's
call.

### Fix

Outside tasks, `lock_library` first waits for the earlier outputs and for the node's released tasks.

### Test

The cases.

### Cost

That wait, in programs that declare outputs.

## A blocking call of an extension module hangs

Case: connectors-extension-holds-gil. Found by a model tester of the part `connectors`.

**Symptom.** The run never ended.

**Cause.** Only the module's own calls released the GIL, which the tasks need.

**Fix.** Every call of the backend releases it.

**Tests.** `Python.TasksFinishBeforeTheShutdownAndWhileAnExtensionWaits`.

**Cost.** Two indirect calls for each call of the backend.

## `print *, reprise_compute_checksum()` hangs for ever if a pending task calls `execute_command_line`

- Cases: fortran-command-print-deadlock, fortran-command-results-in-task
- Finder: the model that fixed fortran-flush-all-print-deadlock
- Cause: `execute_command_line` and `system` first flush all units by a hidden function, and the program holds the lock of one.
- Fix: libreprise replaces both intrinsics. In a task, they flush as a task's `flush()` does, and then call the C library's `system`.
  The main program still uses libgfortran's own, and the second case compares the results of the two.
- With `wait=.false.`, the shell starts the command in the background. Case: fortran-background-command-print-deadlock.
- Cost: Such a command has no standard input, and ignores SIGINT.
- A comparison with the main program's `wait=.false.` was dropped: after that call, the results of later commands varied. Presumably
  libgfortran's handler of SIGCHLD takes their status. A task installs no handler.

## `print *, reprise_compute_checksum()` hangs for ever if a pending task flushes all units

- Cases: fortran-flush-all-print-deadlock, fortran-flush-all-write-deadlock
- Finder: the model that fixed fortran-flush-print-deadlock noted it as a remainder
- Cause: `call flush()` takes the lock of every unit, and the program holds that of its statement's unit while it waits.
- Fix: The wrappers of WRITE count the unfinished statements of each unit. A task's `flush()` flushes the written units that have
  none at once, and each other one at the end of its statements.
- Cost: A WRITE to a unit with a number of 0 or more locks a mutex twice.

## `print *, reprise_compute_checksum()` hangs for ever if a pending task flushes standard output

- Case: fortran-flush-print-deadlock. It fails on 3920f81 too
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: FLUSH takes the lock of the unit that the program holds. Wrappers of it worked, but broke `-static-libgfortran` and were
  removed.
- Fix: The wrappers are back, as symbols of the non-default version `GFORTRAN_8`. The linker ignores those, so a static
  libgfortran keeps its own FLUSH, and the dynamic loader binds to them. The other symbols of libreprise got the version `REPRISE`,
  because a version script cannot mix named and unnamed versions.
- Failed attempt: The same for the wrappers of WRITE. The preloaded library finds them with `dlsym`, which skips such symbols.
- Remainder: INQUIRE on a standard unit still waits for the program's statement.

## A synchronous launch under a recursive lock hung the run

Case: launches-synchronous-launch-deadlocks-in-h5py, found by a model tester of the part `launches`. A regression of synchronous launches.

**Symptom.** `main` launched tasks from the callback of h5py's `visit`, and the run hung.

**Cause.** The launch waited for tasks on other workers, which waited for h5py's global lock. `--sequential` runs them on the thread that holds it.

**Fix.** If all running tasks of a synchronous launch wait for a lock between two samples, the run restarts with one worker on each node, which
is the issuing thread. A later `--resume` starts with all workers again.

**Cost.** A second recovery, and the parallelism within a node. That also happens if all running tasks wait that long for a thread pool.

**Rejected.** One worker for all synchronous launches would slow the programs that hold no lock. A launch that returns at the stall would let
`main` change the file under its tasks.

## A `wait` under a recursive lock hung the run

Case: mappings-wait-deadlocks-in-h5py. Found by a model tester of the part `mappings`.

**Cause.** `main` held the lock of h5py, which the tasks on other workers needed. Only a
[synchronous launch](bugs-lock-deadlocks.md#a-synchronous-launch-under-a-recursive-lock-hung-the-run) detected that.

**Fix.** The run restarts with one worker if the issuing thread is in the runtime, and all tasks and all other threads of the program wait in a
private futex with no timeout, for two samples. A task that waits for a busy pool does not meet that condition.

**Cost.** A thread that samples the running tasks once a second.

**A further thread that sleeps or reads** might release the lock, so such a program still hung: mappings-wait-deadlocks-in-h5py-with-thread. Python's
calls of the runtime now ask h5py whether their thread holds its lock, and other threads then do not count. That costs a look-up for each call.
A timeout was rejected, since a task that waits for a pool of subprocesses would lose the other workers. Another library's lock is not covered.

**A mistake of the first fix.** The case hung in 2 of 21 runs. A Python task waited for its turn behind the blocked one, in a timed lock, which
counted as progress. Such a lock is now ignored.

## The first call of a wrapper clears `dlerror`, or deadlocks in `dlopen`

Cases: specs-dlerror-cleared, specs-plugin-constructor-thread. Found by a model tester of the part `specs`.

**Symptom.** A crash while printing the error, and a hang in an initializer that waits for a thread.

**Cause.** Each wrapper called `dlsym` at its first use.

**Fix.** Each use of `REPRISE_NEXT` instantiates a static member that is resolved when the library is loaded.

**Tests.** The cases.

**Cost.** About 200 look-ups at the start of each process. A libstdc++ or libgfortran that only a plugin loads is still
resolved at its first write.
