# Loop state that grows ends a recovery

Case: connectors-fortran-loop-state-grows. Found by a model tester of the part `connectors`.

**Symptom.** `the checkpoint holds 316 bytes ..., but the variables hold 12`.

**Cause.** A jump writes into the variables of the first call.

**Fix.** A call whose variables have other sizes than at the first call sets no mark, so a resume fast-forwards from an
earlier one.

**Tests.** `FortranArrays.LoopStateMayGrow`.

**Cost.** Such a resume does not take constant time.
