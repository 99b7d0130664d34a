# A local run crashed under a limit on the size of files

Case: stress-file-size-limit. From a lead of a model tester of the part `stress`.

**Symptom.** 12 nodes under `ulimit -f` of 12 MiB received SIGXFSZ three times, and the run failed.

**Cause.** A node's shared-memory inbox is a sparse memory file of 1 MiB for each node, and the limit applies to it.

**Fix.** A node whose inbox would exceed the limit uses TCP.

**Test.** The case. **Cost.** None for runs that worked.
