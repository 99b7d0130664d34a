# `reprise_call_python` in a static destructor or an `atexit` handler silently gets a second interpreter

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
- Remainder: See bug-bindings-embedded-python-library-late-call.md.
- Cost: Each `atexit` call walks the list of loaded libraries.
- Failed attempt: The first replacement crashed programs under ThreadSanitizer, which calls it before its own start is complete.
  It now uses no guarded static variable and no intercepted function for that call.
