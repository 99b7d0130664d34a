# A full checkpoint directory stopped a run that prints

Case: histories-full-checkpoint-directory-stops-nodes. Found by a model tester of the part `histories`; a regression of the periodic disk test.

**Symptom.** Under `reprise node`, one coordinator after another left the run, although no checkpoint was due.

**Cause.** The number of printed lines is part of the agent's state, whose shared copy could not be written. The disk test took that for a failure of the node's own disk.

**Fix.** A write that saves only that number succeeds without the shared copy. Every later write tries the copy again. Promises and commit records still need it.

**Cost.** While the directory is full, only the nodes' disks have the number.
