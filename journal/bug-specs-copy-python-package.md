# Copying a directory that contains __pycache__ fails on one of the nodes

- Cases: specs-copy-python-package, reports-pycache-in-new-directory
- Finder: a model tester of the part `reports`
- Trigger: a wrapper script saves the Python sources with the results: `cp -r diagnostics results/sources`. The package has been
  imported before, so it has a `__pycache__`.
- Expected: status 0.
- Got: "cannot create directory 'results/sources/__pycache__': File exists" (or "No such file or directory"), and the run fails.
  docs/files.md says that such paths are direct, but not that copying a tree fails.
- Cause, as the tester read it: src/files/server/file_view.cpp:91 makes every `__pycache__` direct, also below a directory that
  exists only in the process's view.
- Fix: none yet. The cases are expected to fail. A draft passes them, but has had no independent test:
  in a directory that the program has created, every process but the writer gets a private `__pycache__`.
- Rejected: As part of the view, bytecode that tasks write would become an input that differs between nodes.
