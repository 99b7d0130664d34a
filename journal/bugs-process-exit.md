# Tasks and interpreters outlived the start of `exit`

Exit handlers, interpreter shutdown and forked copies of the runtime ran in an order that the runtime did not control.

## A static destructor cannot call Python if only a shared library links libreprise_python

- Case: bindings-embedded-python-library-late-call. It passes on 3920f81
- Finder: the model that fixed bindings-embedded-python-restarts-at-exit noted it as a remainder
- Symptom: Status 1, since the interpreter has already ended.
- Cause: The C library's `__cxa_atexit` precedes that of libreprise_python in the search order. No handler of HDF5 could be
  postponed, so the interpreter had to end before all handlers.
- Fix: The preloaded library, which always precedes the C library, passes each handler to libreprise_python through a weak symbol.
- Remainder: The error stays in a start without `reprise`, and if libreprise_python is loaded by `dlopen`.

## `reprise_call_python` in a static destructor or an `atexit` handler silently gets a second interpreter

- Cases: bindings-embedded-python-restarts-at-exit
- Finder: a model tester of the part `bindings`
- Trigger: A global C++ object (or a C `atexit` handler) calls the Python library once more, for its summary.
- Expected: `total 55`.
- Got: `total 0` with status 0: the module is imported again with empty state. If the module imports NumPy, the second import
  fails with a SystemError and the run ends with status 1.
- Cause, as the tester read it: The thread-local `InterpreterFinalizer` runs before all static destructors and `atexit` handlers.
  `reprise_call_python` then finds `Py_IsInitialized() == 0` and starts another interpreter.
- Fix: The interpreter ends in the ELF destructor of libreprise_python, after the program's handlers. The library replaces
  `__cxa_atexit`, and postpones until then the handlers that are registered under the GIL, and those of HDF5 and NetCDF. While
  the runtime exists, Python's own `atexit` handlers still run first, since they may launch tasks. Any thread may now start the
  interpreter or call `exit`: the end clears the state of the first thread, for which the module `threading` would wait.
- Tests: this case, and bindings-embedded-python-exit-orders, which the model that fixed it added.
- Rejected: A late end alone closes an open dataset after HDF5 has shut down. Running the program's handlers early, with
  `__cxa_finalize`, would destroy its objects before those of libraries that refer to them.
- Remainder: See bugs-process-exit.md#a-static-destructor-cannot-call-python-if-only-a-shared-library-links-libreprise_python.
- Cost: Each `atexit` call walks the list of loaded libraries.
- Failed attempt: The first replacement crashed programs under ThreadSanitizer, which calls it before its own start is complete.
  It now uses no guarded static variable and no intercepted function for that call.

## An embedded interpreter that another thread has started sometimes crashes at its end

- Cases: bindings-embedded-python-thread-crashes-at-exit, bindings-embedded-python-exit-orders
- Finder: CI, in which the second case failed once
- Symptom: SIGSEGV in `Py_FinalizeEx`, which leaves buffered files empty. Three in a row end the run with status 1.
- Cause: `finalize_interpreter` cleared the state of the first thread, and `Py_FinalizeEx` cleared it again. Each time, Python
  calls the callback of the module `threading`, whose first call frees its argument.
- Fix: The state is also deleted. The first case makes the use after free deterministic with `PYTHONMALLOC=debug`.

## A model hangs for ever at exit if its first `reprise_call_python` was not on the main thread

- Cases: bindings-embedded-python-thread-hangs-at-exit
- Finder: a model tester of the part `bindings`
- Trigger: `main` runs the whole model, from `reprise_initialize` to `reprise_finish`, in a `std::thread`, and joins it.
- Expected: Status 0.
- Got: The run never ends, prints no message, and SIGTERM did not stop it within 1 s.
- Cause, as the tester read it: `schedule_finalization` imports `threading` on the calling thread, whose thread state is never
  deleted. The static `InterpreterFinalizer` runs on the main thread, where `threading._shutdown` waits for the lock of that
  thread state.
- Fix: A regression of the fix of clients-embedded-python-unflushed. An interpreter that another thread has started is not
  finalized, so its unflushed files still lose their data.
- Test: `Bugs.bindings-embedded-python-thread-hangs-at-exit`

## The embedded interpreter never ends

Case: clients-embedded-python-unflushed. Found by a model tester of the part `clients`.

**Symptom.** Files that a Python library kept open were empty after a successful run.

**Cause.** Nothing called `Py_FinalizeEx`.

**Fix.** A thread-local object finalizes the interpreter. `atexit` would run after HDF5's own handler, too late for an
open dataset. The interpreter's last exit handler finishes the runtime, so the library's handlers can still launch
tasks.

**Attempts.** The first version left a file empty now and then: the function of the last task was still referenced, and
with it the variables of its module. Those references are now dropped before the modules end.

That order broke calls from static destructors. bugs-process-exit.md#reprise_call_python-in-a-static-destructor-or-an-atexit-handler-silently-gets-a-second-interpreter has the present one.

**Tests.** `Python.EmbeddedInterpreterEndsAsAScriptDoes`.

**Cost.** The exit waits for the library's threads that are not daemons.

## A forked child that calls `exit` hangs

Case: clients-fork-exit-hang. Found by a model tester of the part `clients`.

**Symptom.** The run never ended.

**Cause.** The child finished its copy of the runtime, which has no threads.

**Fix.** `finish`, the destructor and the exit handlers of every language do nothing in another process than the one
that created the runtime.

**Tests.** `Python.AForkedChildMayExitInEveryLanguage`.

**Cost.** None.

## A Python program that ends with an exception has a `final` checkpoint

- Case: clients-python-final-checkpoint-after-exception
- Finder: a model tester of the part `clients`
- Symptom: After an uncaught exception or `sys.exit(3)`, the exit status is right, but `reprise checkpoints` lists `final`.
- Cause: `finish_at_exit` and `Runtime.__exit__` finish the runtime as after a normal end.
- Fix: They record an exception in the stream, which both backends treat like one of C++. So does a failed `reprise_call_python`.
  `sys.exit` is no exception here: like `exit` in C, it keeps the checkpoint with any status.
- Further case: clients-python-final-checkpoint-by-ending

## A task that ran during `exit` used its thread's freed resources

- Case: clients-task-at-exit-uses-freed-resources
- Finder: the model that gave Fortran tasks their own units, in a stress test of that fix
- Symptom: "malloc(): unaligned tcache chunk detected" at the end of a Fortran program. Valgrind showed a write to a freed vector.
- Cause: C and Fortran programs finish their tasks in the destructor of a `thread_local` object. The thread's scratch memory, lock and held
  objects were in a later such object, which `exit` had destroyed. An OPEN in a task made that common.
- Fix: They belong to a thread-specific key, whose destructor `exit` does not call.
- Cost: A call of `pthread_getspecific` for each use.

## Tasks run after Python's shutdown has begun

Case: connectors-python-exit-order. Found by a model tester of the part `connectors`.

**Symptom.** matplotlib's exit handler closed the figure of a running task, and a thread pool refused work.

**Cause.** The runtime finished in an `atexit` handler, after `threading._shutdown` and the handlers of later imports.

**Fix.** The module wraps `threading._shutdown`, and waits there for the node's tasks. That wait is no part of the
stream, and the runtime stays usable in exit handlers. `threading._register_atexit` would run after the handler of
`concurrent.futures`.

**Tests.** `Python.TasksFinishBeforeTheShutdownAndWhileAnExtensionWaits`.

**Cost.** It relies on a private name of CPython.

## A Python task that runs after the end of the script lacks `__file__`

- Case: entries-late-task-lacks-script-path. It fails on 3920f81 too
- Finder: a model tester of the part `entries`
- Symptom: A NameError ends the run.
- Cause: CPython deletes `__main__.__file__` after the script's last statement, before Reprise waits for the tasks.
- Fix: That wait first restores it.
- Remainder: A task can get the interpreter's lock in the few instructions between the two.
- Rejected: `builtins.__file__` would close that gap, but `inspect` would then take the script for the source of the built-in types.

## A forked child hangs in `exit` on the registry of task threads

Formerly `forked-child-locks-task-registry`.

Found by a model developer, when `Python.AForkedChildMayExitInEveryLanguage` hung once in a full test run. Class 2.

**Cause.** `exit` destroys the thread's registration, which locked the registry's mutex. If the watchdog thread held that
mutex at the `fork`, the child's copy stayed locked for ever.

**Fix.** A forked child leaves the registry alone. The other `thread_local` destructors were read: they only free memory, or
already test for a forked child.

**Test.** `TaskWatchdog.ForkedChildExitsWhileAnotherThreadSamplesTheTasks` keeps the mutex busy, and fails without the fix.

**Cost.** None.
