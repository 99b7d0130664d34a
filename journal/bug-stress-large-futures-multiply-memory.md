# Large futures made a checkpoint unreadable, and multiply a node's memory

Cases: stress-large-futures-multiply-memory, and core-large-futures-gather-on-node-0 for the open part. From a lead of a model tester of the part `stress`.

**Symptom.** With five live futures of 850 MiB, a checkpoint was acknowledged, and `--resume` failed with a MessagePack parse error. The peak memory was 21 GiB.

**Cause.** The metadata held all values as one MessagePack binary, whose length has 32 bits. The encoder writes a larger one without a length, and reports nothing.

**Fix.** The values of futures and of the loop state follow the document as an appendix once they exceed 16 MiB. Any other member of 4 GiB is an error before the checkpoint is written.
The same run now resumes with the right sum.

**Test.** `LargeValues.FollowTheMessagePackDocumentOfACheckpoint`. The run itself needs too much memory for the suite.

**Cost.** Reprise 0.4.0 cannot read a checkpoint that has an appendix.

**The copies.** Node 0 needed five times the size of the live futures, since each step from the collective to the encoded metadata made a copy. All steps now edit one buffer.
With 200 MiB of futures, the peak rises from 253 to 416 MiB.

**Open.** That one copy has the futures of all nodes, so node 0 still more than doubles if the others own most of them (core-large-futures-gather-on-node-0). Owners could save them as
tiles. That was not built: a restore gives every node every value, so all nodes would read them from three holders, instead of through the relay tree that carries the metadata.
