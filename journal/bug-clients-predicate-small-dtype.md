# A predicate of a small type counts as 1

Case: clients-predicate-small-dtype. Found by a model tester of the part `clients`.

**Symptom.** With an `int16` of 300 and the threshold 10, tasks were skipped.

**Cause.** Only the types that can be reduced were decoded.

**Fix.** Every scalar type is decoded. A future of bytes takes no positive threshold, and Python refuses other dtypes
than those, except a single integer.

**Tests.** `test_a_predicate_of_any_dtype_is_compared_by_magnitude_or_refused`.

**Cost.** A big-endian float or a duration is refused as a predicate.
