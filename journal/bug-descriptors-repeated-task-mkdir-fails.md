# A repeated task neither found nor could create its directory

Case: descriptors-repeated-task-mkdir-fails. Found by a model tester of the part `descriptors`. 0.4.0 has it too.

**Symptom.** A task ran `if not exists(d): makedirs(d)` and wrote a file there. Its repeat failed with EEXIST, in each recovery and resume.

**Cause.** The note that hides such a directory from `main` before that launch also hid it from tasks, whose `mkdir` acts on the real path.

**Fix.** A second note says that a task has created the directory. A task that looks it up then finds it, and its node takes it as its own.

**Rejected.** Letting the `mkdir` succeed: `rmtree` would have left the old content, and a directory that serves as a lock would have had two owners.
