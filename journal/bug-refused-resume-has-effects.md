# A refused resume changed what later ones do

**Found by** a model acting as a tester of 0.7.0. Its `--keep-checkpoints` stayed, so the next resume deleted checkpoints. It also cancelled an interrupted `--resume-from`, so `--resume` continued the old branch.

**Cause.** The first epoch of a command saved its options before the program had matched a checkpoint.

**Fix.** The count is saved with the first commit. The interrupted selection is kept beside the latest one, and applies again after a refusal.

**Test.** `Bugs.commands-refused-resume-changes-retention`, `Bugs.commands-refused-branch-cancels-interrupted-one`.
