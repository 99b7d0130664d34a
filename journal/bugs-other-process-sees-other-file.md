# Another process of the program saw an old or a later file

Cases: descriptors-child-seeks-old-end, channels-shared-memory-shows-later-file. Both were known as limits.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A child found the old end of a file to which `main` had appended | Only reads and `fstat` moved its descriptor to the copy | So do a seek to the end, `fseek`, `FIONREAD`, and `statx` of a descriptor |
| A child that served a task through shared memory read `main`'s later file | No call shows such a request | If a process that shares writable memory with the program uses a file that has changed since the launch of an unfinished task, the run restarts with synchronous launches |

**Cost.** That restart also hits such a process when it works for `main`. Semaphores and the runtime's own memory do not count, so the pools of `multiprocessing` are not concerned.

**What remains** (channels-polled-file-shows-later-file). A request through a polled file, which is usually a direct path and so unseen. Restarting whenever any child reads a changed file would make
every `system("cp ...")` beside unfinished tasks synchronous.
