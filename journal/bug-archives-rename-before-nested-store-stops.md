# A restart with synchronous outputs stopped at a renamed output

Case: archives-rename-before-nested-store-stops. Found by a model tester of the part `archives`.

**Symptom.** Status 1, `cannot keep the earlier versions of files`, where 3920f81 succeeded.

**Cause.** With synchronous outputs, rank 0 keeps each replaced version. The previous epoch had replaced this one without keeping it, and had
renamed its successor, so the copy found no file.

**Fix.** The journal gets only the attributes of an output whose real file is missing. A read of that version stops the run.

**Cost.** One `lstat` for each kept output.
