# Every `open` releases the process's record locks

Case: reports-sqlite-lock-released. Found by a model tester of the part `reports`.

**Symptom.** SQLite lost committed rows.

**Cause.** The server's descriptor was duplicated to the lowest number, and then closed.

**Fix.** The socket moves out of the way before the reply, so the descriptor arrives with the lowest number. That also
gives a cached append the lowest number.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** None. `truncate`, `freopen` and the open action of `posix_spawn` still close a descriptor of their file.
