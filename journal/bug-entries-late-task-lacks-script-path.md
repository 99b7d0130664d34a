# A Python task that runs after the end of the script lacks `__file__`

- Case: entries-late-task-lacks-script-path. It fails on 3920f81 too
- Finder: a model tester of the part `entries`
- Symptom: A NameError ends the run.
- Cause: CPython deletes `__main__.__file__` after the script's last statement, before Reprise waits for the tasks.
- Fix: That wait first restores it.
- Remainder: A task can get the interpreter's lock in the few instructions between the two.
- Rejected: `builtins.__file__` would close that gap, but `inspect` would then take the script for the source of the built-in types.
