# `load_fields` reinterpreted bytes as another type

- Cases: solvers-load-reinterprets-type, and adapters-load-reinterprets-other-type from a model tester of the part `adapters`
- Finder: the model that fixed it, in a search for two wrong answers of `load_fields` that a model tester of the part `solvers` had
  reported. Those reports were lost, so this may be another bug.
- Symptom: A saved `uint8` of 200 was loaded as an `int8` of -56, `datetime64[s]` as `datetime64[ns]`, and the members (u, v) as (v, u).
  An unsigned array with `_Unsigned` = "false" was loaded as unsigned.
- Cause: Dates, text and records are saved as bytes, and 0.3.0 saved small types so too. Any such array was therefore accepted for any such field.
- Fix: The array has an attribute with its scalar types, and one with a record's member names. They travel in the launch's closure, as the byte order
  does, so a run of 0.4.0 resumes.
- A model tester of the part `streams` found that the first fix missed a permutation in a nested record, or beside a renamed member. The attribute
  now has the offset of every name, and a name that moves is refused. Case: streams-load-accepts-permuted-members.
- Cost: The attributes. A program that reinterpreted a store on purpose must load it into plain bytes.
- Remainder: Older stores, `reprise export` and C++ structures have no such type, and their bytes are still accepted.
