# Padding in Python values looked like a divergence

Case: records-long-double-assignment-diverges. Found by a model acting as a tester.

**Symptom.** Assigning floats to a field of `np.longdouble` ended the run with "the program diverged".

**Cause.** NumPy leaves 6 of the 16 bytes undefined, and they entered the digest. Task arguments and loop state had the same mistake, also with the padding of records.

**Fix.** One function zeroes the padding of any dtype, for writes, assignments, results, arguments and loop state. C++ did so already.

**Cost.** A copy of each value that has padding.

**Test.** The case.
