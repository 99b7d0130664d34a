# A task's `chdir` moved `main` and the other tasks

Cases: models-task-chdir-moves-log, found by a model tester of the part `models`; launches-task-chdir-returns-to-earlier-directory, found by the
model that fixed it.

**Symptom.** A task entered a directory and returned. Rows of `main`'s log went to that directory, with status 0.

**Cause.** The working directory belongs to the process. With one worker, the task still returned to the directory of its launch, which `main`
might have left.

**Fix.** With several workers, a task's `chdir` only sets the directory from which the server resolves that task's paths. Its child processes
enter the real directory before they execute a program. If the task ends there, the process follows, as in a sequential run. If `main` has
changed its directory since the launch, launches then become synchronous.

**Failed attempt** (times-task-chdir-repeats-mkdir, found by a model tester of the part `times`; layer-concurrent-tasks-enter-directories). The
first fix restarted the run with one worker at a task's first `chdir`. The repeated task failed in `mkdir`, since its scratch directory had stayed.
That restart remains for `fts_open`, and for a relative path in a thread that may work for such a task or for other code.

**A mistake of the second fix** (entries-returning-task-leaves-main-in-directory; a model tester of the part `entries`). The process followed a task only when
the issuing thread reported its end, which a dependent task could precede. Each path call now first looks for such tasks that have ended.

**Cost.** One more request for each `chdir` of a task, and one for its end.

**Rejected.** `unshare(CLONE_FS)` on each worker: the default seccomp profile of containers refuses it, and the issuing thread runs tasks too.

**Not covered.** A task's `umask` still applies to the whole process. Its direct system calls and socket addresses start in the
directory of the process.

**Tasks that end out of order** (finals-main-follows-earlier-chdir, a regression, and finals-later-chdir-moves-earlier-task; a model tester of the part `finals`).
The process followed tasks in the order of their ends. It now ignores a task that precedes the last one that it has followed, and earlier tasks keep their directory.
