# A node without tiles delayed a stop by thousands of steps

Case: engine-idle-node-delays-stop. Found by a model tester of the part `engine`.

**Symptom.** After tasks of one type had become long, SIGTERM got no checkpoint for minutes.

**Cause.** A checkpoint starts where the foremost node is. The skew limit chose its rounds by time alone, so with tasks of under a microsecond a round had thousands of steps.

**Fix.** A round has at most one task for each tile and 200 µs of its nominal duration: about 100 for each tile with shared memory, 500 with sockets, and 2,500 on 800 nodes.

**Rejected.** A bound that does not grow with the node count. A round through a deep tree can take several steps.

**Cost.** Programs with over 5,000 tasks a second for each tile start more collectives. The bound is in tasks, like that of bug-engine-known-type-delays-stop.md.
