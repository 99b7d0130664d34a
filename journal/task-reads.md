# Tasks read the program's files in place

## Problem

A task read a snapshot of each file that the program had written, or a large one through a "live" descriptor, and a
descriptor that tasks kept was replaced before each use. That needed every reading call to be interposed, and three were
not: wide characters, and the descriptors that `posix_spawn` and `system` pass on. Replacing a descriptor that several
workers use was also a race: branches-kept-descriptor-races-between-workers failed now and then.

## Options

| Option | Result |
| --- | --- |
| Interpose the missing calls | The list has no end, and the race stays |
| Keep snapshots, and restart when a task returns with one open | Needs a hook at the end of each task. A concurrent task can use the descriptor before that |
| Synchronous launches whenever a task opens a file of the program | A table that the set-up writes once is an ordinary input |
| **Read in place, and restart if the file changes or is open for writing while a task can read it** | Chosen. src/files loses about 1,050 lines |

A kept descriptor is now the file's own, so every call on it is right. The server compares positions at a task's `open`,
and looks in /proc only when the program opens for writing what a finished task has opened. Opening for writing counts as a change: the
reply's descriptor may still be in transit when a task's request looks for it, and HDF5 and SQLite would fail on a task's lock before their
first write. Of 113 cases about tasks and files, all gave the right result at the first attempt; two had also demanded that no restart happens.

The cost: a program that rewrites a task's input in every step runs with synchronous launches, and the restart repeats the tasks since the last
checkpoint. A file that is written, flushed and left open counts as changing.

## Processes of the program

The earlier rule restarted only if a child opened a changed file after a task had written to a pipe, and missed a file that the child had open.
Now any message of a task restarts the run while the program has another process: `write`, `send`, a signal or a shared semaphore. Pipes that tasks create
are exempt. Telling children apart by their environment was not enough for that, since a task's child has the program's environment until its `exec`.

A thread that starts a process now waits for the running tasks, as one that opens a changed file does. A task that has a thread of its own may be blocked
on that, so it gets 10 s instead of 2 s before the restart.

A process that polls shared memory or a file gets its work without any call that names it. That is a precondition. Two stops were considered: a restart
whenever a child reads a changed file is triggered by `tail -f` and by a background `gzip`; one whenever the program has a child is triggered by `tee`.

## A start without `reprise`

Nothing is interposed there, and nothing can restart the program. Synchronous launches would leave the points of an index launch parallel, but then
`chdir`, Fortran units and `sys.stdout` in tasks race, for which an agent falls back to one worker. So `./program` uses the sequential backend.
