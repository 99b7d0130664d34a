# Copying a directory that contains __pycache__ fails on one of the nodes

- Cases: specs-copy-python-package, reports-pycache-in-new-directory, clients-renamed-bytecode-cache
- Finder: a model tester of the part `reports`
- Trigger: a wrapper script saves the Python sources with the results: `cp -r diagnostics results/sources`. The package has been
  imported before, so it has a `__pycache__`.
- Expected: status 0.
- Got: "cannot create directory 'results/sources/__pycache__': File exists" (or "No such file or directory"), and the run fails.
  docs/files.md says that such paths are direct, but not that copying a tree fails.
- Cause, as the tester read it: src/files/server/file_view.cpp:91 makes every `__pycache__` direct, also below a directory that
  exists only in the process's view.
- Fix: In a directory that the program has created, every process but the writer gets a private `__pycache__`, which follows a
  rename of that directory.
- Second fix: The writer recorded a renamed `__pycache__` in its view, and then could not remove the parent directory. It now
  renames only the real directory.
- Cost: Each node compiles the modules of such a directory. A fast-forward does not install its bytecode.
- Rejected: As part of the view, bytecode that tasks write would become an input that differs between nodes.
