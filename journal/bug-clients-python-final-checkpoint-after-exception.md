# A Python program that ends with an exception has a `final` checkpoint

- Case: clients-python-final-checkpoint-after-exception
- Finder: a model tester of the part `clients`
- Symptom: After an uncaught exception or `sys.exit(3)`, the exit status is right, but `reprise checkpoints` lists `final`.
- Cause: `finish_at_exit` and `Runtime.__exit__` finish the runtime as after a normal end.
- Fix: None was attempted, and the case is expected to fail.
