# A module that is loaded by its path is not recorded

Case: clients-python-module-by-path. Found by a model tester of the part `clients`.

**Symptom.** A recovery ran the edited module, with status 0.

**Cause.** Only `PathFinder` was observed. Python reads the bytecode, and `__pycache__` is outside the view.

**Fix.** When the preloaded library opens `__pycache__/NAME.cpython-*.pyc`, it also opens `NAME.py`. That covers every
loader and child process, also before `import reprise`.

**Attempts.** An audit hook would miss what was loaded before it. Declaring the file would refuse a program that
generates and reloads a module.

**Tests.** `Python.ResumeNoticesAChangedModuleThatWasLoadedFromItsBytecode`.

**Cost.** One more request for each module outside the system's directories.
