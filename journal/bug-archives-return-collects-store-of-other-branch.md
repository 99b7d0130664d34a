# A store that two branches rename ends with a wrong `.zmetadata`

Case: archives-return-collects-store-of-other-branch. Found by a model tester of the part `archives`.

**Symptom.** Under `local`, two branches rename their store to one path. After `collect`, `.zmetadata` differs from a sequential run's, with status 0.

**Cause.** Not confirmed: the other branch's files at the target of the rename count as originals.

**Fix.** None, and none was tried. The case is expected to fail.
