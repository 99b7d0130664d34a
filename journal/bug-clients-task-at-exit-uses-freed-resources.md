# A task that ran during `exit` used its thread's freed resources

- Case: clients-task-at-exit-uses-freed-resources
- Finder: the model that gave Fortran tasks their own units, in a stress test of that fix
- Symptom: "malloc(): unaligned tcache chunk detected" at the end of a Fortran program. Valgrind showed a write to a freed vector.
- Cause: C and Fortran programs finish their tasks in the destructor of a `thread_local` object. The thread's scratch memory, lock and held
  objects were in a later such object, which `exit` had destroyed. An OPEN in a task made that common.
- Fix: They belong to a thread-specific key, whose destructor `exit` does not call.
- Cost: A call of `pthread_getspecific` for each use.
