# `np.errstate` on another thread disables the error state of a task

- Case: clients-python-error-state-disabled
- Finder: a model tester of the part `clients`
- Symptom: A task under `divide="raise"` got `inf` in place of an exception, while `main` used `np.errstate(under="ignore")`.
- Cause: NumPy 1 uses the default state on all threads while a global counter is 0. Each setting of that state decrements it.
- Fix: The module wraps `numpy.core.umath.seterrobj`, and sets another state before each change. NumPy 2 needs nothing.
- Cost: One more call for each change of the state, and NumPy reads the thread's state for each operation.
