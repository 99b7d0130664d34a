# A blocking call of an extension module hangs

Case: connectors-extension-holds-gil. Found by a model tester of the part `connectors`.

**Symptom.** The run never ended.

**Cause.** Only the module's own calls released the GIL, which the tasks need.

**Fix.** Every call of the backend releases it.

**Tests.** `Python.TasksFinishBeforeTheShutdownAndWhileAnExtensionWaits`.

**Cost.** Two indirect calls for each call of the backend.
