# A checkpoint's output kept what `main` of another branch had written

Case: archives-return-keeps-file-of-other-branch. Found by a model tester of the part `archives`.

**Symptom.** After a return to a named checkpoint, its output had the content of the other branch, with status 0.

**Cause.** By reading: the other branch took the output for an original and wrote it in place, so the checkpoint's version was not kept.

**Fix.** That of [branches-new-lookup-finds-other-branch](bug-branches-new-lookup-finds-other-branch.md). The other branch finds no file, and the
creation of its own keeps the output for the checkpoint.
