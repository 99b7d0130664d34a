# A resume accepts a changed keyword-only default of a Python task

- Case: clients-python-changed-default-accepted
- Finder: a model tester of the part `clients`
- Symptom: With another default, or another value in a decorator's closure, a resume keeps the old results and has status 0.
- Cause: The digest of a launch has the task's name and arguments only.
- Fix: A checkpoint has a hash of these values for each task name, and a resume compares it at each function's first launch before the
  checkpoint. The digest stays as it is, so earlier checkpoints resume. Nodes and recoveries do not compare the hash, since a default
  such as `time.time()` may differ there without changing a result.
- Further case: clients-python-changed-decorator-accepted
- Cost: A resume with a changed default that affects no result, such as a verbosity or a start time, needs `--accept-changed-program`.
- Remainder: Not compared are mutable values, variables that the decorator assigns, functions of one name whose values vary within the
  run, and global variables, as in the other languages.
