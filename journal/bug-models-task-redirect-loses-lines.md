# The lines of a Python `main` are lost while a task uses `contextlib.redirect_stdout`

- Case: models-task-redirect-loses-lines, and tests/python/redirection_test.py. It fails on 3920f81 too
- Finder: a model tester of the part `models`
- Cause: `sys.stdout` belongs to the process. Two tasks that overlap could also leave one's target in it for good.
- Fix: With several workers, a task's redirection installs a `StreamRouter`, which selects the stream by thread. The last task to leave
  removes it. One worker and `--sequential` use `contextlib` as it is.
- Cost: Meanwhile `sys.stdout` is neither the target nor an instance of its class. Threads other than the main one and the workers
  follow the latest redirection, as before.
- Remainder: A task that assigns to `sys.stdout`, or replaces descriptor 1, still changes a global variable of the process.
- Rejected: A subclass for the module `sys` would see assignments, but importlib creates every module with `type(sys)`. Pausing `main`
  would deadlock while it waits for the task's output file.
- Regression, found by a model tester of the part `times`: A saved `sys.stdout` followed a nested redirection. Each level of nesting now has
  its own router. Case: times-saved-stream-follows-inner-redirect. A stream that a task saves and uses after its `with` block still
  does not reach that target.
- From the same tester, and on 3920f81 too: A redirection of `main` replaced the router, and took the lines of a task that redirected at that
  time. So did its end. The tasks' targets now belong to the stream's name, and `main` changes only the stream behind the router.
  Case: times-main-redirect-takes-task-lines.
- Regression of that, found by a model tester of the part `entries`: Another thread's own redirection captured nothing while a task redirected.
  Such a thread now follows its own redirection, or else the latest of any thread. Case: entries-thread-redirect-ignored.
- Open case: limits-task-assigns-stdout, for an assignment to `sys.stdout`. A prototype of the subclass, whose `__new__` returns a plain module, sees
  the assignments and imports correctly. But `type(sys) is ModuleType` and `isinstance(module, type(sys))` become false in every program with
  several workers, and a metaclass repairs only the second. It was dropped for that reason.
- From a model tester of the part `finals`: So a task's thread followed a later redirection of `main`, as on 3920f81. `Thread.start` now
  records the task that calls it, and the thread follows that task while it redirects. A thread of a pool that `main` or an earlier task has
  started still follows the latest redirection, since it may work for anyone. Case: finals-main-redirect-takes-task-thread-lines.

[process-state-of-tasks.md](process-state-of-tasks.md) has replaced this design.
