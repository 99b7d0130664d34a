# A branch saw another branch's output after `touch`

Case: admin-branch-sees-touched-output-of-other-branch. Known as a limit, and shown by a model acting as a tester.

**Cause.** A published file was recognized by its modification time alone.

**Fix.** If the time differs and the last publication is of another branch, the content is compared with its hash.

**Cost.** Each node reads such a file once. A publication under `local` has no such hash, so there the time still decides.
