# Tasks run after Python's shutdown has begun

Case: connectors-python-exit-order. Found by a model tester of the part `connectors`.

**Symptom.** matplotlib's exit handler closed the figure of a running task, and a thread pool refused work.

**Cause.** The runtime finished in an `atexit` handler, after `threading._shutdown` and the handlers of later imports.

**Fix.** The module wraps `threading._shutdown`, and waits there for the node's tasks. That wait is no part of the
stream, and the runtime stays usable in exit handlers. `threading._register_atexit` would run after the handler of
`concurrent.futures`.

**Tests.** `Python.TasksFinishBeforeTheShutdownAndWhileAnExtensionWaits`.

**Cost.** It relies on a private name of CPython.
