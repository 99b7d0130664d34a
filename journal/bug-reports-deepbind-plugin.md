# A plugin with `RTLD_DEEPBIND` writes on every node

Case: reports-deepbind-plugin. Found by a model tester of the part `reports`.

**Symptom.** 12 lines instead of 4.

**Cause.** It binds to the C library before the preloaded one.

**Fix.** Before such a `dlopen`, and before one of the C library itself, the entries of the wrapped functions in the C
library's symbol table are pointed to the wrappers.

**Attempts.** Dropping the flag would change which of the plugin's own symbols it calls. Patching its offset table
afterwards would miss its constructors, and lose the tail call from which `dlopen` takes the search path.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** A function that a later preloaded library also replaces is left alone, since that one might find the wrapper.
