# A Python program that ends with an exception has a `final` checkpoint

- Case: clients-python-final-checkpoint-after-exception
- Finder: a model tester of the part `clients`
- Symptom: After an uncaught exception or `sys.exit(3)`, the exit status is right, but `reprise checkpoints` lists `final`.
- Cause: `finish_at_exit` and `Runtime.__exit__` finish the runtime as after a normal end.
- Fix: They record an exception in the stream, which both backends treat like one of C++. So does a failed `reprise_call_python`.
  `sys.exit` is no exception here: like `exit` in C, it keeps the checkpoint with any status.
- Further case: clients-python-final-checkpoint-by-ending
