# A takeover lost an input that the program had renamed

Case: versions-takeover-loses-renamed-input. Found by a model tester of the part `versions`. 0.4.0 passes.

**Symptom.** On separate disks, `main` renamed `restart.txt`, and a task wrote an output at that path. After the loss of rank 0's machine, the run stopped: the new one "does not have that file".

**Cause.** The new rank 0 restored the output over its own original before it repeated the rename.

**Fix.** Before the restoration, it adds each such original to its journal.
