# A task did not see the mode that `main` had given to an output

Case: adapters-task-misses-mode-of-output. Found by a model tester of the part `adapters`. A regression against 0.4.0.

**Symptom.** `main` changed an output's mode, launched a task that looked at it, and launched the next version. The task saw the first mode.

**Cause.** The changed mode is that of the real inode, and the journal had kept the version without a link to it.

**Fix.** A launch keeps that link if the program has changed the attributes of the version that it replaces.

**Cost.** The space of that version until the next checkpoints.
