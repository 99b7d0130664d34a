# Three more ways to the files or the environment of another launch

Cases: launches-shared-pool-reads-other-launch, launches-thread-setenv-reaches-earlier-tasks and launches-sendfile-shows-later-write, found by a
model tester of the part `launches`.

| Symptom, with status 0 | Cause | Fix |
| --- | --- | --- |
| Through a pool that one task had started, another read the wrong version | The thread had the view of its creator's present task | Its requests, and those of its child processes, carry the positions of all running tasks. If the reply differs between them, launches become synchronous |
| Tasks saw a variable that another thread of `main` set later | Only the issuing thread kept the earlier value | Other threads keep it too, at the position that launches publish |
| `sendfile` from a descriptor of `main` gave later writes | Only the `read` family had the check | `sendfile`, `splice`, `copy_file_range`, clones and `aio_read` have it too. A pipe keeps references to the file's pages, so the first two also count as a mapping |

**Cost.** A task's private thread cannot be told from a shared pool, so it causes the same restart. OpenMP's threads do not.

**Not covered.** The umask and the kept descriptors of such a pool, and its use by `main` while its creator runs a task.
