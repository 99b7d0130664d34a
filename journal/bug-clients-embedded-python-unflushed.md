# The embedded interpreter never ends

Case: clients-embedded-python-unflushed. Found by a model tester of the part `clients`.

**Symptom.** Files that a Python library kept open were empty after a successful run.

**Cause.** Nothing called `Py_FinalizeEx`.

**Fix.** A thread-local object finalizes the interpreter. `atexit` would run after HDF5's own handler, too late for an
open dataset. The interpreter's last exit handler finishes the runtime, so the library's handlers can still launch
tasks.

**Attempts.** The first version left a file empty now and then: the function of the last task was still referenced, and
with it the variables of its module. Those references are now dropped before the modules end.

That order broke calls from static destructors. bug-bindings-embedded-python-restarts-at-exit.md has the present one.

**Tests.** `Python.EmbeddedInterpreterEndsAsAScriptDoes`.

**Cost.** The exit waits for the library's threads that are not daemons.
