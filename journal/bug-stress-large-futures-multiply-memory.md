# Large futures made a checkpoint unreadable, and multiply a node's memory

Case: stress-large-futures-multiply-memory, for the open part. From a lead of a model tester of the part `stress`.

**Symptom.** With five live futures of 850 MiB, a checkpoint was acknowledged, and `--resume` failed with a MessagePack parse error. The peak memory was 21 GiB.

**Cause.** The metadata held all values as one MessagePack binary, whose length has 32 bits. The encoder writes a larger one without a length, and reports nothing.

**Fix.** The values of futures and of the loop state follow the document as an appendix once they exceed 16 MiB. Any other member of 4 GiB is an error before the checkpoint is written.
The same run now resumes with the right sum.

**Test.** `LargeValues.FollowTheMessagePackDocumentOfACheckpoint`. The run itself needs too much memory for the suite.

**Cost.** Reprise 0.4.0 cannot read a checkpoint that has an appendix.

**Open.** Node 0 still needs five times the size of the live futures: it gathers them in one collective, and the metadata is one string. Meeting the promise needs them saved like tiles,
by their owners and in pieces, and restored on any node count. That was not tried.
