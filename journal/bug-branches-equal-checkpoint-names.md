# Of several kept checkpoints with one name, only the first could be selected

Case: branches-equal-checkpoint-names. From a lead of a model tester of the part `operator`.

**Symptom.** After three branches of equal length, two checkpoints were called `task-96`. The older one could be neither resumed nor exported.

**Cause.** The name has only the task count.

**Fix.** A repeated name gets a suffix, in the order of the list. As with `final`, a newer checkpoint takes the name over.
