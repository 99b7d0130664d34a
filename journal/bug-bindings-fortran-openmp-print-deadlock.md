# `print *, reprise_compute_checksum()` still hangs if an OpenMP thread of a task prints

- Cases: bindings-fortran-openmp-print-deadlock
- Finder: a model tester of the part `bindings`
- Trigger: `--task-threads 2`, and a warning that is printed inside a parallel loop of a pending task.
- Expected: Status 0.
- Got: The run hangs: "task ... has not returned after 10 s".
- Cause, as the tester read it: `StandardUnit::begin_statement` (bindings/fortran/standard_units.cpp) tests the thread-local
  `active_task`, which is empty in the other threads of an OpenMP team, so they count as the program and wait for the lock of unit
  6.
- Fix: Only the issuing thread counts as the program, since no other can wait for tasks. A thread records in which role it
  has begun a statement, so that a nested statement keeps that role.
- Cost: Another thread of the program also gets the substitute unit if a statement of `main` takes over 2 s.
