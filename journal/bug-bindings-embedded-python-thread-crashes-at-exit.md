# An embedded interpreter that another thread has started sometimes crashes at its end

- Cases: bindings-embedded-python-thread-crashes-at-exit, bindings-embedded-python-exit-orders
- Finder: CI, in which the second case failed once
- Symptom: SIGSEGV in `Py_FinalizeEx`, which leaves buffered files empty. Three in a row end the run with status 1.
- Cause: `finalize_interpreter` cleared the state of the first thread, and `Py_FinalizeEx` cleared it again. Each time, Python
  calls the callback of the module `threading`, whose first call frees its argument.
- Fix: The state is also deleted. The first case makes the use after free deterministic with `PYTHONMALLOC=debug`.
