# `--resume` after an interrupted branch of a rebuilt program continues the earlier branch

Case: units-rebuilt-branch-resumes-old-branch. Found by a model tester of the part `units`. Class 1, also in 0.4.0.

**Symptom.** `--resume-from spin-up --accept-changed-program` with the earlier arguments is interrupted in its set-up. `--resume --accept-changed-program` then
prints the earlier program's result.

**Cause.** `create_first_history` tells the two branches apart by their arguments alone.

**Failed attempt.** With `--accept-changed-program` in the hash this case passed, but a resume then rewound the branch that it should continue
(branches-accept-flag-rewinds-resume). The option does not say whether the program has changed, so an exact fix must compare the code, which only the
started program reports.

**Fix.** The history keeps the name of an abandoned `--resume-from` until a command commits. Meanwhile `--resume` is refused, unless it
repeats that command's new arguments, or has those of the newest checkpoint and lets the code be compared.
