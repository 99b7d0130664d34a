# Checkpoints grew with the omitted tiles of each field

Case: scale-masked-grid-inflates-checkpoints. Found by a model acting as a tester.

**Symptom.** 200 fields on 316 by 316 tiles, of which one is wet, took 392 MiB of memory and 38 MiB of checkpoints.

**Cause.** The metadata had the mask once for each field, with a JSON node for each tile.

**Fix.** It has each distinct mask once, as binary. That run takes 30 MiB, and under 1 MiB of checkpoints. The former key is still read.

**Test.** The case.
