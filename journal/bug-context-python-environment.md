# A Python task's os.environ has the values that the program sets after its launch

- Case: context-python-environment. It fails on 3920f81 too
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: `os.environ` is a dictionary of the interpreter, which does not call `getenv`.
- Fix: `import reprise` replaces the dictionary behind `os.environ` and `os.environb`. It reads each variable that Python has
  changed through `getenv`, which already returns the value of a task's launch.
- Wrong guess: Comparing `getenv` with `environ` is not enough to recognize a task. The program may be between its `setenv` and
  the change of the dictionary, so every thread but the last writer uses `getenv`.
- Cost: A look-up in `os.environ` takes one more Python call.
