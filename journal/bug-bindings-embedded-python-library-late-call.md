# A static destructor cannot call Python if only a shared library links libreprise_python

- Case: bindings-embedded-python-library-late-call. It passes on 3920f81
- Finder: the model that fixed bindings-embedded-python-restarts-at-exit noted it as a remainder
- Symptom: Status 1, since the interpreter has already ended.
- Cause: The C library's `__cxa_atexit` precedes that of libreprise_python in the search order. No handler of HDF5 could be
  postponed, so the interpreter had to end before all handlers.
- Fix: The preloaded library, which always precedes the C library, passes each handler to libreprise_python through a weak symbol.
- Remainder: The error stays in a start without `reprise`, and if libreprise_python is loaded by `dlopen`.
