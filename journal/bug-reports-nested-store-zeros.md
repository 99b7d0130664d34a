# A store with nested chunk keys loads as zeros

Case: reports-nested-store-zeros. Found by a model tester of the part `reports`.

**Symptom.** Every chunk was taken for an omitted one.

**Cause.** The keys were assumed to follow `dimension_separator`, which old stores lack.

**Fix.** Node 0 lists the directory of each foreign array. If a chunk is missing and a file looks like a key of another
layout, the array is refused, and the manual gives the remedy. Loading was rejected: nested keys are also those of N5,
in reverse order.

**Tests.** `test_chunks_under_another_key_layout_are_not_taken_for_omitted_ones`.

**Cost.** One listing of each array of a foreign store.
