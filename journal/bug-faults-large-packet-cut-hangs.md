# A link that drops large packets hangs the run

Case: faults-large-packet-cut-hangs. Found by a model tester of the part `faults`.

**Symptom.** After a smaller MTU on one switch port, no step, no message and no recovery.

**Cause.** A peer counted as responsive if any acknowledgement had arrived since the last retransmission. Its own small messages carry one.

**Fix.** Only a segment without data answers a retransmission, as the kernel's counters of segments show. A receiver that lacks buffer space still sends those.

**Rejected.** Testing for an open window. It would rely on every kernel closing the window when it drops data for lack of memory.

**Test.** The case. **Cost.** None.
