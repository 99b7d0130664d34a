# Halving the file layer

## Problem

src/files had 18,805 lines and src/output 4,700, and two thirds of all bugs were there. The design allows three outcomes: an ordinary use is exact
and fast, a rare one takes synchronous launches, and anything else stops. The goal is 12,000 lines for both directories.

`duplicates` finds no repeated run of 6 lines in either directory, and a count of identifiers found no unused function. So only the removal of
behaviour, or one structure in the place of several, makes them smaller.

## Done

| Mechanism | Cases | Fate |
| --- | --- | --- |
| The working directory, umask and variables of each launch | reports-task-sees-later-directory, task-output-gets-later-umask, context-python-environment, layer-task-system-gets-later-environment, `LaunchContextTest` | Only the position of the last change is kept. A task that depends on it restarts the run with synchronous launches |
| A working directory for each task | models-task-chdir-moves-log, finals-\*-chdir\*, times-task-chdir-repeats-mkdir, layer-concurrent-tasks-enter-directories | A restart with synchronous launches and one worker. A stop if tasks have created files, since their repeat would fail in `mkdir` |
| Mount tables of containers, and a socket file for other network namespaces | clients-container-\*, specs-child-in-container, specs-container-bind-mounts | A stop |

Two simpler rules for the context were rejected:

- Waiting for the tasks at `setenv`, `chdir` or `umask` must release the open fragment, and a library may make the call on only some nodes.
- A restart at each such call with unfinished tasks would delete about 80 more lines. But a date conversion sets `TZ`, and gfortran sets the umask for a
  scratch file, so programs whose tasks depend on neither would lose their asynchronous launches.

A wrong guess: the comparison of the kernel's resolution with the view's in `locate` seemed to serve only the launch contexts. A process in a proxy directory needs it too (specs-relative-exec).
