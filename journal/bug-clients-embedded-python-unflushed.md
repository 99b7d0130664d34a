# The embedded interpreter never ends

Case: clients-embedded-python-unflushed. Found by a model tester of the part `clients`.

**Symptom.** Files that a Python library kept open were empty after a successful run.

**Cause.** Nothing called `Py_FinalizeEx`.

**Fix.** A thread-local object finalizes the interpreter. `atexit` would run after HDF5's own handler, too late for an
open dataset. The interpreter's last exit handler finishes the runtime, so the library's handlers can still launch
tasks.

**Tests.** `Python.EmbeddedInterpreterEndsAsAScriptDoes`.

**Cost.** The exit waits for the library's threads that are not daemons.
