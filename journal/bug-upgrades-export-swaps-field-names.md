# An exported array has the name of another field

Case: upgrades-export-swaps-field-names. Found by a model tester of the part `upgrades`. 0.4.0 has it too.

**Symptom.** With the fields `tracer`, `tracer` and `tracer_2`, the array `tracer_2` held the second `tracer`.

**Cause.** A derived name was compared only with the names of earlier arrays.

**Fix.** A name with a suffix or a replaced character is never that of another field.

**A mistake of the first fix** (exits-export-equal-names-is-cubic; a model tester of the part `exits`). It searched all fields for each suffix, which took
cubic time for 5,000 fields of one name. It now uses a set.
