# OpenMP threads kept the floating-point modes of an earlier launch

Case: dataflow-openmp-threads-keep-old-float-modes. Found by a model acting as a tester.

**Symptom.** With `--task-threads 2`, a change of flush-to-zero after the first task changed the result against `--sequential`.

**Cause.** Only the worker got the modes of the launch. GCC's OpenMP threads keep those of their creation.

**Fix.** When a task has other modes than its worker's previous one, an empty parallel region gives them to the team. The program's thread gives its own
modes back when the runtime returns.

**Cost.** One comparison for each task. Nested teams, and threads beyond the default team size, are not reached.

**Test.** The case.
