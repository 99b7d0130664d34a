# `mknod` acts on every node

Case: reports-mknod-marker. Found by a model tester of the part `reports`.

**Symptom.** `FileExistsError` on all nodes but one.

**Cause.** It was not wrapped.

**Fix.** A regular file is created through `open`. A list of the C library's path functions also showed `mkfifoat`,
`futimesat`, `lremovexattr`, `scandirat` and `execveat`; `getdents64` is wrapped too.

**Tests.** `tests/bugs/cases/unwrapped-path-functions`.

**Cost.** None. `wordexp`, `fanotify` and `dlmopen` still see the real files.
