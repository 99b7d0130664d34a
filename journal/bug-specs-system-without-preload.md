# `system` and `popen` escape the view

Cases: specs-system-without-preload, reports-system-without-preload. Found by model testers of the parts `specs` and
`reports`.

**Symptom.** After `unsetenv("LD_PRELOAD")`, every node ran the command on the real files.

**Cause.** The C library starts the shell with internal calls.

**Fix.** If a variable is missing, the command becomes `VARIABLES exec /bin/sh -c COMMAND`. Changing `environ` for the
call would race with other threads. `fexecve` and `execveat` are wrapped too.

**Tests.** `tests/bugs/cases/child-process-calls`.

**Cost.** One more `exec` in that case.
