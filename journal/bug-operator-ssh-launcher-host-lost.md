# After the loss of the launcher's host, --resume found no checkpoint

Case: operator-ssh-launcher-host-lost. Found by a model tester of the part `operator`.

**Symptom.** The four other hosts held the record and the packs, but the command was refused.

**Cause.** Only the launcher's `status.json` mapped hosts to indices. A host with another index ignored its own directory.

**Fix.** After `--resume`, a node also serves the other node directories on its disk, and the launcher leaves the refusal to the
nodes.

**Tests.** The case, and `NodesResumeInAnotherOrderOfTheirDisks`.

**Cost.** In a shared run directory of up to 16 nodes, each node lists all directories at every checkpoint.

**Limit.** A disk with more than 16 node directories is taken to be shared, since 800 nodes cannot each serve 800 directories.
