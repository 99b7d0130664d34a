# `load_fields` accepted another `add_offset`

- Case: solvers-load-accepts-other-packing
- Finder: the model that fixed it, in a search for two wrong answers of `load_fields` that a model tester of the part `solvers` had
  reported. Those reports were lost, so this may be another bug.
- Symptom: An array with the offset `[273.15]` was loaded for a field with 0, and one with 1700000060 for a field with 1700000000.
- Cause: A list or text counted as 0, and numbers were compared in single precision.
- Fix: Such an attribute is parsed. Numbers that are equal in single precision must also differ by at most half of `scale_factor`, unless one is
  the shortest decimal of the other.
- Cost: None.
