# What a path holds after skipped launches

**Problem.** A view gives a path a new version at each launch, and does not know the value of its predicate. The version of a skipped launch
is whatever the real path holds. If that was no file or an original, nothing kept it for the checkpoints, so a branch found another branch's
output there, and a recovery appended twice.

| Option | Result |
| --- | --- |
| Wait for the predicate in `main`, and declare only outputs that are written | Would delete every rule about skipped outputs. But it blocks at each such launch, which predicates exist to avoid, and the wait moves the stream positions of stored runs |
| List the skipped launches in the checkpoint | Grows with each step, and the journal's versions would differ between a run and its repeat |
| Hide each file that another branch has published | Also hides one that existed at the checkpoint and was overwritten with equal content |
| Keep the absence or the original as a checkpoint keeps a replaced output | Chosen. One more flag in its entries, and only for paths with a predicated launch |

A predicated launch after the checkpoint now always clears its path of another branch's file, as it did only for tasks that read it.
