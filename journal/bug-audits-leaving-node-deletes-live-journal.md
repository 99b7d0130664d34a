# A node that left the run removed the journal of file versions

Cases: audits-leaving-node-deletes-live-journal, audits-leaving-node-splits-journal. Found by a model tester of the part `audits`. 0.4.0 has both.

**Symptom.** After SIGTERM to one node, the run failed at its first change of a file, or succeeded with its log moved to a spare's `replaced-files/`.

**Cause.** Every exiting agent removed `.reprise-files-ID` and its markers from the shared working directory.

**Fix.** Only an agent that knows the run's outcome does. A refused one removes the link only if that was missing at its start.

**Cost.** If all nodes are stopped outside an epoch, the link stays until the next resume, as it does after a kill.
