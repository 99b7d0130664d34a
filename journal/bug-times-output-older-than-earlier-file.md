# An output was older than a file that `main` had written before its launch

Case: times-output-older-than-earlier-file. Found by a model tester of the part `times`.

**Symptom.** Modification times were not in program order if another node ran the task before rank 0 had reached the launch.

**Cause.** `set_launch_time` only moved a time backwards, since it took any earlier one for a time that the task had set.

**Fix.** Only a time from before the creation of the task's staging directory counts as set. Any other one before the launch moves forwards. A time
within the launch's tick of the clock stays, so that the output does not become newer than the next file of `main`. The offset of a file server's clock
now counts in both directions.

**Cost.** Two further status calls for each output.

**What remains.** See [the earlier fix](bug-models-output-times-out-of-order.md). No file server with another clock was tested.
