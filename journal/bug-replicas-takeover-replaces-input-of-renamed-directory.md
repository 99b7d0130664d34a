# After a takeover, a file of a renamed directory has the content of a later output

Case: replicas-takeover-replaces-input-of-renamed-directory. Found by a model tester of the part `replicas`. A regression against 0.4.0.

**Symptom.** `main` renames `out` to `previous`, and a task writes `out/restart.txt`. After a takeover, `previous/restart.txt` has that output's content, with status 0.

**Cause, by reading.** The member of a renamed directory does not count as observed, so the launch drops the attributes of its original. The new rank 0
therefore keeps no entry for it, and takes the restored output for the original. A look-up of the file before the rename avoids this.

**Fix.** `TaskOutputs::add_output` keeps the attributes of the original at every path that the program has changed, whether or not it has looked it up.

**Mistake of the first fix.** It tested whether the path's latest change had removed the original. A later write or a second rename replaces that change
(numbers-takeover-placeholder-loses-input and numbers-takeover-second-rotation-loses-input, by a model tester of the part `numbers`). The same line gave a
repeated `stat` an output's size (replicas-second-recovery-sees-output-size, class 1).

**Cost.** One journal entry for each such file in a takeover.
