# A Python task's os.environ has the values that the program sets after its launch

- Case: context-python-environment, which is expected to fail. It fails on 3920f81 too
- Finder: the model that fixed a related bug noted it as a remainder
- Cause: `os.environ` is a dictionary of the interpreter, which does not call `getenv`.
- Fix: none yet
