# The checked mode stopped correct tasks

Both were found by a model acting as a tester.

## Padding counted as unassigned

Case: dataflow-checked-accuses-padded-elements.

**Cause.** The check of write-discard poisons all bytes, and a task that assigns every member leaves the poison in the padding.

**Fix.** Bytes count as padding if the element has no scalar type, no element has them assigned, and they end at an alignment of at most 8 bytes that exceeds their number. Without that bound, an unassigned
member of 8 bytes passed for padding (engine-checked-misses-unassigned-member).
They get their former values back. C and Fortran give no layout, so this is inferred: a small member that a task assigns in no element is not reported.

## A changed input crashed the task

Case: dataflow-checked-divides-by-perturbed-integer.

**Cause.** The search for wrong ghost accesses turned an integer 1 into 0, and survived only exceptions.

**Fix.** A perturbed number is never 0. A division error, an invalid access or an `abort` on changed inputs ends only that trial.
