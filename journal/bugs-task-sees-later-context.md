# A task saw a later directory, environment or umask

These belong to the process. The emulations described here were replaced by synchronous launches: see [the plan](halving-the-file-layer.md).

## A task used the program's later working directory, umask and environment

Cases: `clients-chdir-task-input`, `reports-task-sees-later-directory`. Found by a model tester of the part `clients`.

### How it showed

The program entered one directory for each ensemble member. All tasks read the last member's file. A review showed the
same for `umask` and `setenv`.

### Cause

These values belong to the process, and a launch did not capture them.

### Fix

`chdir`, `fchdir` and `umask` tell the server first, which keeps the old values by stream position (`LaunchContexts`).
It resolves a task's relative paths from them, and creates a task's files if the umask has changed. A task's child
process carries the task's position in its environment, and keeps a directory that it has entered itself. The preloaded
library keeps changed variables for `getenv` and for the programs that a task starts.

### Test

The cases, and `LaunchContextTest`, which compares what tasks see between random changes with a sequential run.

### Cost

One request for each change while tasks are unfinished.

### Rejected and left open

Waiting for the node's tasks at each change would cover more, but it must end the fragment. A library that sets a
variable when it is first loaded does so in `main` on one node and in a task on another, so the nodes would disagree on
fragment boundaries. It also deadlocks under Python's import lock. `unshare(CLONE_FS)` gives each worker its own
directory, but containers forbid it, and the issuing thread runs tasks too.

Open: Python's `os.environ` and direct reads of `environ` are global variables like any other, and the C library reads
`TZ` through an internal call. A program that is started without `reprise` has no preloaded library, so its tasks see
later files, directories and variables.

## A Python task's os.environ has the values that the program sets after its launch

- Case: context-python-environment. It fails on 3920f81 too
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: `os.environ` is a dictionary of the interpreter, which does not call `getenv`.
- Fix: `import reprise` replaces the dictionary behind `os.environ` and `os.environb`. It reads each variable that Python has
  changed through `getenv`, which already returns the value of a task's launch.
- Wrong guess: Comparing `getenv` with `environ` is not enough to recognize a task. The program may be between its `setenv` and
  the change of the dictionary, so every thread but the last writer uses `getenv`.
- Cost: A look-up in `os.environ` takes one more Python call.

## `system` in a task gets a later environment

Case: layer-task-system-gets-later-environment. Found by a model tester of the part `layer`.

**Symptom.** Every step's command saw the last step's variable.

**Cause.** The C library passes `environ` through internal calls.

**Fix.** In a task, `system` and `popen` are built on the wrapped `posix_spawn`. Assignments in the command would race
with the program's next `setenv`, or put the whole environment on a command line.

**Tests.** The case, and `tests/bugs/cases/child-process-calls`.

**Cost.** None. `localtime` in a task still uses the present `TZ`.

## A task's `chdir` moved `main` and the other tasks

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

## An output gets the umask that `main` sets after its launch

Formerly `task-output-gets-later-umask`.

Test: `LaunchContextTest.TasksSeeWhatTheySeeInASequentialRun`, which showed it once under ThreadSanitizer on an overloaded machine.

**Symptom.** One output had the mode 0600 instead of 0664.

**Cause.** By reading, and not reproduced again: the server lets a task create its file itself while the umask is that of its launch, and `main`
can change it between that reply and the task's `open`.

**Fix.** `umask` outside tasks waits for the creations that are in flight, for at most a second.

**Rejected.** If the server created every file of a task, a full disk would end the run instead of failing that call.
