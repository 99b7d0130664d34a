# A fork stops the run if an open input was renamed or removed

Case: layer-child-counts-as-write. Found by a model tester of the part `layer`.

**Symptom.** `the program first writes to the open file ...`, although it never wrote. A regression of the fix for
specs-child-shares-descriptor.

**Cause.** A fork makes deferred descriptors writable.

**Fix.** A renamed file is followed, and a fork leaves a removed one deferred.

**Tests.** The case, and `tests/bugs/cases/descriptor-calls`.

**Cost.** Every node still copies a file that is open with `O_RDWR` at a fork: 4 s for 1 GiB. After `vfork`, it is too
late to give both processes one offset.
