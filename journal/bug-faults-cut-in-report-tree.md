# One cut link stops all checkpoints unnoticed

Case: faults-cut-in-report-tree. Found by a model tester of the part `faults`.

**Symptom.** On 20 machines, a cut between nodes 0 and 13 caused no restart and no further checkpoint.

**Cause.** Reports use a tree of their own. Only the links of the agents and of the programs had failure detection, and storage requests were retried for ever.

**Fix.** Every storage request goes through one retry loop. If its attempts fail, and a member's machine has been silent or refusing in all of them for the failure timeout,
the program reports that link to its agent, like a lost link of the transport. This covers output reports, deliveries and restores too. A slow server is not reported.

**Rejected.** Forwarding reports through a third node saves the restart, but needs detection as well, for a node that nobody reaches.

**Also fixed.** A report could exceed one frame with many kept checkpoints. Messages now travel in pieces, and the truncation of reports is deleted
(`ClientTest.ConcurrentMessagesMayExceedAFrame`).

**Test.** The case. **Cost.** One restart, about 10 s after the next checkpoint has started.
