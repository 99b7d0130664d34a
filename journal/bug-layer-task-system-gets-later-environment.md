# `system` in a task gets a later environment

Case: layer-task-system-gets-later-environment. Found by a model tester of the part `layer`.

**Symptom.** Every step's command saw the last step's variable.

**Cause.** The C library passes `environ` through internal calls.

**Fix.** In a task, `system` and `popen` are built on the wrapped `posix_spawn`. Assignments in the command would race
with the program's next `setenv`, or put the whole environment on a command line.

**Tests.** The case, and `tests/bugs/cases/child-process-calls`.

**Cost.** None. `localtime` in a task still uses the present `TZ`.
