# Half of the nodes exit after an unconfirmed end, and the others wait for them

Seen once in 50 random histories, with the checker of a model tester of the part `registers`. Class 2. It has no case, and two repeats of its seed passed.

**Symptom.** Four nodes ran under overlapping cuts and pauses. The program ended on node 0 alone, with node 3 as its spare. Both exited with status 143 and
"most nodes have not confirmed that". Nodes 1 and 2 then waited for a quorum until the checker gave up after 75 s. Nothing restarted the other two.

**Cause, by reading the logs.** Nodes that cannot confirm the end assume that the others have a quorum without them. With two of four, the others have none.

**Fix.** None was attempted.
