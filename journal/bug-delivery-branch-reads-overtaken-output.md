# A branch read an older version of an output than its checkpoint had

Cases: delivery-branch-reads-overtaken-output. Suspected by a model that fixed the bugs of outputs, and reproduced by another.

**Symptom.** With `coordinator`, a large version preceded a checkpoint and a small one followed. `--resume-from` read the version before both, with status 0.

**Cause.** The later version ended the delivery of the earlier one. Its publication then kept the real file for the checkpoint, whatever version that was.
On a shared file system, two reports can arrive in that order too.

**Fix.** When a version follows one that has not reached its path, the checkpoints between them count that one as lost. Its delivery goes on while it has
copies and space, and the staged file then becomes their version.

**Test.** The case.

**Cost.** At most one further delivery for each path and checkpoint. If that has not ended when the next checkpoint releases the copies, a read
in such a branch stops the run.
