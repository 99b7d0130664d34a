# Another process of the program saw an old or a later file

Cases: descriptors-child-seeks-old-end, channels-shared-memory-shows-later-file. Both were known as limits.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A child found the old end of a file to which `main` had appended | Only reads and `fstat` moved its descriptor to the copy | So do a seek to the end, `fseek`, `FIONREAD`, and `statx` of a descriptor |
| A child that served a task through shared memory read `main`'s later file | No call shows such a request | If a process that shares writable memory with the program uses a file that has changed since the launch of an unfinished task, the run restarts with synchronous launches |

**Cost.** That restart also hits such a process when it works for `main`. Semaphores and the runtime's own memory do not count, so the pools of `multiprocessing` are not concerned.

**Polled files** (channels-polled-file-shows-later-file). Restarting whenever any child reads a changed file would make every `system("cp ...")` beside unfinished tasks synchronous.
An earlier reading took direct paths for unseen, but their calls do reach the server. `FileChannels` keeps the paths that tasks change and those that other processes examine. The run restarts
if a live process has examined a path of an unfinished task, and a process then uses a file that has changed since that launch. The paths are matched only then, since a poll may reach the server before
the task's call and still find the file. channels-command-on-task-file-stays-asynchronous guards ordinary commands.

**What remains.** A server that waits with `inotify` and never opens the request, or whose mailbox is in a system directory.
