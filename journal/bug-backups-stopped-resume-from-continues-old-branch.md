# `--resume` after an interrupted `--resume-from` continued the earlier branch

Case: backups-stopped-resume-from-continues-old-branch. Found by a model tester of the part `backups`. 0.4.0 has it too.

**Symptom.** A branch was stopped in its set-up, and advised `--resume`. With loop state, that ended with the earlier branch's result.

**Cause.** The selection lived only in its command until the checkpoint was committed again.

**Fix.** The history keeps the argument hashes of the latest command and of the one that saved the newest checkpoint. `--resume` takes over an uncommitted selection if it has the former's
arguments and not the latter's, unless the program has refused that checkpoint. The stop's message names `--resume-from`.

**Mistake of the first fix.** The hashes included `--accept-changed-program`, so that option decided whether a selection was taken over (branches-accept-flag-rewinds-resume and
branches-accept-advice-continues-other-branch, found by a model tester of the part `branches`). The refusal of a changed program also advised `--resume` alone.

**Rejected.** Taking it over always. A user who interrupts a mistaken `--resume-from` would lose the progress of the earlier branch.

**Not covered.** A `--resume` with yet other arguments, or branches with equal ones. That is a plain resume of the newest checkpoint, against the message.

**Cost.** Two members in the agents' state.
