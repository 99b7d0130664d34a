# Nodes that a smaller command had left out hid its last checkpoint

Case: audits-regrown-quorum-hides-checkpoint. Found by a model tester of the part `audits`.

**Symptom.** A run went from 20 nodes to 3, lost node 0, and was resumed on 20, of which the nodes 1 and 2 were late. It started from an older checkpoint.

**Cause.** Quorums of different node counts need not intersect. In a shared run directory, the added nodes read only the state of node 0.

**Fix.** If that state shows that a node was left out, it reads the states of a majority of the smaller command.

**Rejected.** Waiting for a quorum of the former nodes, whose machines may be gone although their directories are readable.

**Not covered.** Node 0 took part in no epoch of the smaller command, and a quorum of that command is late.

**Cost.** At such a resume, each added node reads half as many state files as the run had nodes.
