# A node whose large packets are lost has its healthy peers excluded

Case: faults-one-way-large-packet-cut. Found by a model while it tested the fix of faults-large-packet-cut-hangs.

**Symptom.** On 5 machines, four restarts in 45 s, on fewer and fewer nodes, until only the faulty one was left to exclude.

**Cause.** The suspect of a silent link was always the excluded end. If only one node's packets are lost, that node is the reporter.

**Fix.** The reporter is excluded if it takes no part in the election, or if it is an end of the next silent link too. The earlier suspect is then admitted again.

**Failed attempt.** The first version needed the reporter's promise, and changed nothing: a promise is a large packet too.

**Test.** The case. **Cost.** One more member of the agents' state, `last_cut`.
