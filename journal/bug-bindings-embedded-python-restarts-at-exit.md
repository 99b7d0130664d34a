# `reprise_call_python` in a static destructor or an `atexit` handler silently gets a second interpreter

- Cases: bindings-embedded-python-restarts-at-exit
- Finder: a model tester of the part `bindings`
- Trigger: A global C++ object (or a C `atexit` handler) calls the Python library once more, for its summary.
- Expected: `total 55`.
- Got: `total 0` with status 0: the module is imported again with empty state. If the module imports NumPy, the second import
  fails with a SystemError and the run ends with status 1.
- Cause, as the tester read it: The thread-local `InterpreterFinalizer` runs before all static destructors and `atexit` handlers.
  `reprise_call_python` then finds `Py_IsInitialized() == 0` and starts another interpreter.
- Fix: Partial. This is a regression of the fix of clients-embedded-python-unflushed. The call now stops with an error instead of
  using a second interpreter. Undoing that fix would lose buffered data again. The case is expected to fail.
