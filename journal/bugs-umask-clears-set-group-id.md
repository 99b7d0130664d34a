# A script's umask cleared the set-group-ID bit

Case: admin-umask-drops-project-group. Found by a model acting as a tester.

**Symptom.** After `umask 007` in a job script, all results had the user's primary group.

**Cause.** The agent created an entry with its own umask, and then called `chmod` with the program's. That cleared the inherited bit, overrode a default ACL, and left the entry too readable for a moment.

**Fix.** The agent computes the final mode first, and creates the entry with it. It calls `chmod` only to add what its own umask has removed. A directory that a task of a later launch has created first is limited to that mode.

**Rejected.** A umask for the server's thread needs `unshare(CLONE_FS)`, which the default filter of container runtimes refuses.

**Cost.** One `getxattr` for each new entry.
