# A resume refuses equal loop state

Case: clients-python-loop-state-false-refusal. Found by a model tester of the part `clients`.

**Symptom.** `register_loop_state ... has other variables` for equal values.

**Cause.** The bytes of `marshal` depend on the identities of objects.

**Fix.** If the bytes differ, both versions are decoded and compared in version 2 of the format. Writing version 2
instead would have refused every checkpoint of 0.4.0.

**Tests.** `Python.ResumeComparesLoopStateByValue`.

**Cost.** None.
