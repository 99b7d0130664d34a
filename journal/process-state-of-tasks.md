# Tasks that share state of the process: Fortran units, `sys.stdout` and netCDF4

**Problem.** libgfortran has one table of units, Python one `sys.stdout`, and libnetcdf no locks. With several workers, tasks took each other's
files and lines with status 0, or crashed.

**What failed.** Each had a mechanism that gave every task its own view.

| Mechanism | Size | Result |
| --- | --- | --- |
| Translation of unit numbers | 365 lines, 24 replaced functions | Eight regressions, and four cases that still failed |
| A router behind `sys.stdout` | 145 lines | Four regressions. It missed a plain assignment, and could only guess for a shared thread pool |
| Turns among Python tasks once netCDF4 is imported | 10 lines | It missed `main`, and tasks that were running at the import |

**Decision.** Detect the sharing before it does harm, and use the existing restarts with synchronous launches or one worker
(`src/runtime/task_order.hpp`). With both, a node is a sequential program, so the libraries need no model. All 30 cases of these kinds pass.
A restart of a small case costs 0.3 to 0.5 s, plus the work since the last checkpoint.

| Event | Restart |
| --- | --- |
| A task opens a numbered unit and closes it | None. Tasks take turns from their first statement until their units are closed |
| The program uses that number between the task's launch and its `CLOSE` | Synchronous launches |
| A task uses a unit that is already open or leaves one open; another thread uses a number while tasks run; `-static-libgfortran` | Both |
| A Python task or another thread assigns a stream while a task runs | One worker; both if Python has other threads |
| The program assigns a stream between a task's launch and its end | Synchronous launches |
| A Python task runs while netCDF4 is imported, or during its import | One worker |

**Rejected.**

- A restart at every numbered `OPEN` in a task is 40 lines shorter, but an output task with `open (10, ...)` would cost a model all its threads.
- A lock for each number: tasks may open two units in opposite orders.
- A subclass for `sys`, to see assignments: importlib creates modules with `type(sys)`. Replacing `tp_setattro` of the module class would break
  `super().__setattr__` in its subclasses. Two properties of that class have neither effect.
- Synchronous launches and turns for netCDF4 would keep the threads of compiled index launches, but need a second path for a late import.
  `--workers 1` with a node for each core is as fast.
- Waiting for the tasks when `main` assigns a stream: that ends a fragment, and a library may assign on only some nodes.

**Not detected.** A static libgfortran shows no statement, so each of its tasks counts as sharing. A task that uses the program's unit by a
number from `NEWUNIT` changes a variable of the program, which the programming model forbids.

**GNU intrinsics.** Up to 0.6.0, a task that used a unit only through `fgetc`, `fputc`, `fseek`, `ftell`, `fnum`, `fstat`, `isatty` or `ttynam` found it
in a later state of the program (units-intrinsics-share-unit). Their 26 symbols now record a use as a statement does. `fputc` also counts as a `WRITE`, since
a task's `flush()` omitted a unit that only `fputc` had written. libgfortran's subroutine forms call the function forms through the PLT, but they are replaced
too, since a library linked with `-Bsymbolic` would not. `fget` and `fput` take no unit number.
