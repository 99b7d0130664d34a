# The success of a short branch released the outputs of a later checkpoint

Case: collect-short-branch-releases-later-outputs. A lead of a model tester of the part `upgrades`.

**Symptom.** Under `coordinator`, a run that returned to a later checkpoint ended with status 0, but without the outputs that rank 0 had
not received before the short branch.

**Cause.** A successful run, and `collect` after it, released the copies of all earlier epochs. The branch had delivered only its own outputs.

**Fix.** Neither releases copies while such a checkpoint is kept.

**Cost.** The short branch's own copies stay too, since a release marker covers all earlier epochs. The first successful run that passes
the later checkpoint releases them.
