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
- Second fix: A model tester of the part `defaults` found three gaps. A name now has a hash for each of up to 32 variants, named tuples
  count, and a loop-state jump compares the functions that exist then. It refuses only if variants of the checkpoint are missing and as
  many unknown ones exist, so a function that the loop defines, or one that is not yet launched, passes.
- Its cases: defaults-task-variants-accept-changed-default, defaults-named-tuple-default-not-compared,
  defaults-loop-jump-accepts-changed-default
- Remainder: Not compared are other objects, variables that the decorator assigns, variants after the 32nd, functions that skipped
  iterations define, and global variables, as in the other languages.
- Regression, found by a model tester of the part `times`: A jump took an unused variant of a factory for the changed form of one that
  the loop creates. A jump no longer compares functions that another function defines. Case: times-unused-variant-refuses-resume.
