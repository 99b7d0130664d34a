# A repeated task reads a later version of an output on another file system

Case: models-task-reads-future-output-on-scratch. Found by a model tester of the part `models`. It was a regression of commit 367332f.

**Symptom.** `main` set the mode of an output on another file system than the journal's. After one recovery, a task read the version of the failed
epoch, with status 0.

**Cause.** The journal has a copy of such a file, but a change of the mode must reach the real one. Any real file of equal size was taken for it.

**Fix.** The contents are compared.

**Cost.** Each use of such a file reads both, once the program has changed its mode or time.

**Rejected.** Remembering the inode: the copy does not hold it, so a later version can reuse its number.
