# A branch saw another branch's output after `touch`

Case: admin-branch-sees-touched-output-of-other-branch. Known as a limit, and shown by a model acting as a tester.

**Cause.** A published file was recognized by its modification time alone.

**Fix.** If the time differs and the last publication is of another branch, the content is compared with its hash.

**Cost.** Each node reads such a file once.

**Under `local`** (branches-local-touched-output-is-found), a publication has only the hash of its blocks, which the file server cannot compute again. The writing node now also notes the file's hash, at the cost of one more read
and a note. A store is recognized there without its time.
