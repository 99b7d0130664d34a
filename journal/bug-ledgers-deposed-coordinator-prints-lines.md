# A coordinator that has lost a majority of spares goes on printing

Case: ledgers-deposed-coordinator-prints-lines. Found by a model tester of the part `ledgers`. 0.4.0 has it too.

**Symptom.** Under `reprise node`, 380 lines appeared twice, up to 8 s after a cut.

**Cause.** A line needs the confirmation of all children, and silent spares stop being children.

**Fix.** It also needs the active nodes and the remaining spares to be a quorum.

**Cost.** None.

**Limit.** By reading: if a minority holds the coordinator and all its children, which needs over 18 nodes, it prints until the failure timeout, and its successor repeats those lines.
