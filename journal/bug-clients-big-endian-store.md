# A field of big-endian numbers is saved as bytes

Case: clients-big-endian-store. Found by a model tester of the part `clients`.

**Symptom.** A `>f4` field became a `uint8` array.

**Cause.** Only native dtypes had a scalar type.

**Fix.** `NamedField` has a byte order, and the store gets the type `>f4`. Such arrays load into fields of the same
type. The launch keeps the arguments of 0.4.0 and passes the real ones in a closure, so a run of 0.4.0 still resumes.

**Attempts.** Native fields would silently change what a task's `tofile` writes, and a refusal would break programs that
only save and load.

**Tests.** `test_big_endian_numbers_keep_their_type`.

**Cost.** None.
