# The first call of a wrapper clears `dlerror`, or deadlocks in `dlopen`

Cases: specs-dlerror-cleared, specs-plugin-constructor-thread. Found by a model tester of the part `specs`.

**Symptom.** A crash while printing the error, and a hang in an initializer that waits for a thread.

**Cause.** Each wrapper called `dlsym` at its first use.

**Fix.** Each use of `REPRISE_NEXT` instantiates a static member that is resolved when the library is loaded.

**Tests.** The cases.

**Cost.** About 200 look-ups at the start of each process. A libstdc++ or libgfortran that only a plugin loads is still
resolved at its first write.
