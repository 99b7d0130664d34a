# A new rank 0 lost what `main` had left at the path of a skipped task

Cases: delivery-skipped-task-drops-renamed-output, delivery-skipped-task-stops-takeover, delivery-skipped-task-chains. Found by a model tester of the part `delivery`.

**Symptom.** On separate disks, a predicated task declares a path and does not run. After a takeover, an output that `main` had renamed to
that path was missing with status 0. If `main` had written the file and renamed it after the launch, the run stopped.

**Cause.** A declaration replaces the entry of its path in the view, which does not know whether the task runs. Only a written file
was kept behind it, and only while it had that path.

**Fix.** `OutputHistory` keeps whatever the declaration hides: a written file, a renamed or linked output or original, or a removal. The catalog
says whether a task has written the path since. When the program renames or links the path, rank 0 compares the inode and time with those at the
launch, and records a skipped version in the checkpoint. The further paths of such a version get the hidden content.

**Test.** The cases. The third chains skips and renames of each kind through two takeovers.

**Cost.** A few bytes in each checkpoint for every such rename. A recovery on several machines also waits for the outputs if the program has
removed an original that a launch then declares.

**Rejected.** Waiting for the predicate at the launch would add a wait that earlier checkpoints lack. Undoing the declaration in the view needs
all nodes to agree, and they learn of a skip at different times.
