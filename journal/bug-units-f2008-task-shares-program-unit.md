# Before Fortran 2018, a task continues in a file that the program has opened after its launch

Case: units-f2008-task-shares-program-unit, which is expected to fail. Found by a model tester of the part `units`. Class 1, also in 0.4.0.

**Symptom.** The program and a task open one file as unit 10 at the same time, and the task reads the second row as its first.

**Cause.** Under `-std=f2008`, or a C or C++ main program, libgfortran refuses to open a file twice. `UnitTable::wait_for_file` then gives the
task the program's connection, whenever that was opened.

**Fix.** None was attempted. The task could wait for the program's `CLOSE`, but the program may be waiting for that task.

[process-state-of-tasks.md](process-state-of-tasks.md) has replaced this design.
