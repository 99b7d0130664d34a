# A regenerated file became newer than the outputs that followed it

Case: models-recovery-changes-file-times. Found by a model tester of the part `models`.

**Symptom.** After one recovery, `find out -newer start.stamp` omitted the outputs before the checkpoint, with status 0.

**Cause.** The fast-forward wrote the stamp again, and its copy was installed with the present time.

**Fix.** A copy that equals the earlier writer's file gets the time of that. The copies that the program had written before it are made older still.

**Cost.** A second comparison of each regenerated file that has its predecessor's size.

**What remained** until [a later fix](order-of-modification-times.md). A comparison of times within the fast-forward sees the present ones. So does any on a machine that lacks the earlier file, and one of
a file that the failed epoch has changed after the checkpoint. Recording all times in the checkpoint would make it grow with each file.

**A mistake of the first fix** (times-recovery-reverses-file-times; a model tester of the part `times`). Copies from one tick of the clock were each made
older than the previous path, which reversed their order. They no longer limit each other.

**A second mistake** (times-recovery-backdates-earlier-files; the same tester). The failed epoch had backdated a file after the checkpoint. That
time counted as the one of its write, so all earlier files became older still. A time before the start of the run now counts only if it equals
the status change time. An equal file keeps its time unless that follows the status change of a later file. Trusting only times that equal the
status change was rejected: a rename, a `chmod` and an earlier recovery all separate the two.
