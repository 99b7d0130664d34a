# The `final` of an earlier branch cannot be selected

Case: restores-earlier-final-cannot-be-selected. Found by a model tester of the part `restores`.

**Symptom.** `reprise checkpoints` listed `final` twice, and the name always selected the newer one.

**Cause.** A name depended only on the checkpoint's own kind.

**Fix.** Only the newest is called `final`. The others are listed and selected as `task-COUNT`.
