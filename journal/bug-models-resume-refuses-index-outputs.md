# After a resume, an intact output counted as another version

Cases: models-resume-refuses-index-outputs, restores-resume-refuses-skipped-output. The first was found by a model tester of the part `models`, and the
second by the model that fixed it. Both are regressions against 0.4.0, from [restores-live-backup-mixes-times](bug-restores-live-backup-mixes-times.md).

**Symptom.** A read of the output of any point but the first of an index launch stopped the run. So did a read of a path whose last task was skipped.

**Cause.** The journal's record has the position of the task that wrote the file, and was compared with the position of the path's last launch.

**Fix.** The view has the position of the point that writes each path, and knows whether the launch has a predicate. An earlier record of such a path is accepted.

**Cost.** A further kind of declaration in loop state. A backup that is older than its checkpoint goes unnoticed for the output of a predicated launch.
