# A resume accepts a changed keyword-only default of a Python task

- Case: clients-python-changed-default-accepted
- Finder: a model tester of the part `clients`
- Symptom: With another default, or another value in a decorator's closure, a resume keeps the old results and has status 0.
- Cause: The digest of a launch has the task's name and arguments only.
- Fix: None was attempted, and the case is expected to fail. A changed digest would refuse the existing checkpoints of such programs.
