# OpenMP threads kept the floating-point modes of an earlier launch

Case: dataflow-openmp-threads-keep-old-float-modes. Found by a model acting as a tester.

**Symptom.** With `--task-threads 2`, a change of flush-to-zero after the first task changed the result against `--sequential`.

**Cause.** Only the worker got the modes of the launch. GCC's OpenMP threads keep those of their creation.

**Fix.** When a task has other modes than its worker's previous one, `omp_pause_resource_all` ends the team, and the next region creates one with those modes.
The program's thread does the same when the runtime returns.

**Failed attempt.** An empty parallel region that set the modes. It started threads in programs that had none, so a forked child hung
(engine-openmp-team-hangs-forked-child). It also reached the program's team only on nodes whose issuing thread had run a task
(engine-openmp-modes-of-main-differ-between-nodes).

**Cost.** One comparison for each task and each call of the backend. A change of the modes creates the threads again, without their `threadprivate` values.

**Test.** The three cases.
