# Padding in Python values looked like a divergence

Case: records-long-double-assignment-diverges. Found by a model acting as a tester.

**Symptom.** Assigning floats to a field of `np.longdouble` ended the run with "the program diverged".

**Cause.** NumPy leaves 6 of the 16 bytes undefined, and they entered the digest. Task arguments and loop state had the same mistake, also with the padding of records.

**Fix.** One function zeroes the padding of any dtype, for writes, assignments, results, arguments and loop state. C++ did so already.

**Failed attempt.** Zeroing the gaps between the members of an argument too. Those of `table[["id", "depth"]]` are defined, so such a run of 0.7.0 no longer
resumed (engine-upgrade-refuses-padded-argument). Arguments and loop state keep their gaps, and undefined ones can still stop a run as a divergence.

**Cost.** A copy of each value that has padding.

**Test.** The case.
