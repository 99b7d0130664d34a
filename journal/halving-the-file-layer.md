# Halving the file layer

## Problem

src/files had 18,805 lines and src/output 4,700, and two thirds of all bugs were there. The design allows three outcomes: an ordinary use is exact
and fast, a rare one takes synchronous launches, and anything else stops. The goal is 12,000 lines for both directories.

`duplicates` finds no repeated run of 6 lines in either directory, and a count of identifiers found no unused function. So only the removal of
behaviour, or one structure in the place of several, makes them smaller.

## Done

| Mechanism | Cases | Fate |
| --- | --- | --- |
| The working directory, umask and variables of each launch | reports-task-sees-later-directory, task-output-gets-later-umask, context-python-environment, layer-task-system-gets-later-environment, `LaunchContextTest` | Only the position of the last change is kept. A task that depends on it restarts the run with synchronous launches |
| A working directory for each task | models-task-chdir-moves-log, finals-\*-chdir\*, times-task-chdir-repeats-mkdir, layer-concurrent-tasks-enter-directories | A restart with synchronous launches and one worker. A stop if tasks have created files, since their repeat would fail in `mkdir` |
| Mount tables of containers, and a socket file for other network namespaces | clients-container-\*, specs-child-in-container, specs-container-bind-mounts | A stop |
| Servers that drain a FIFO for a reader outside the run | pipes-fifo-with-outside-reader-hangs, mappings-fifo-\* | A stop when rank 0's `open` returns without a peer in the run |
| SIGURG, which made other processes map a replaced file again | known-1.4-other-process-sees-old-content, `MappingsAndOtherProcessesSeeAWrite` | A stop. The writing process still moves its own mappings |
| Earlier modes and times for tasks | context-input-mode, layer-task-sees-later-attributes | Synchronous launches |
| Writes in place where the directory permits no copy | specs-update-in-foreign-directory, stress-foreign-directory-\* | A stop |

The first three rows removed about 670 lines, and the others about 240.

Two simpler rules for the context were rejected:

- Waiting for the tasks at `setenv`, `chdir` or `umask` must release the open fragment, and a library may make the call on only some nodes.
- A restart at each such call with unfinished tasks would delete about 80 more lines. But a date conversion sets `TZ`, and gfortran sets the umask for a
  scratch file, so programs whose tasks depend on neither would lose their asynchronous launches.

A wrong guess: the comparison of the kernel's resolution with the view's in `locate` seemed to serve only the launch contexts. A process in a proxy directory needs it too (specs-relative-exec).

## The goal is out of reach for this design

The two directories had 22,603 lines at ea68f614. A build that records each executed basic block ran all 33 runs of cases/ordinary and all 28 scenarios of
cases/recovery. It used `-O0 -fsanitize-coverage=trace-pc` with a shared mapping of one byte for each address, since gcov loses the counts of a killed process.

| Directory | Lines | Executable lines | Executed | Lines of functions that are never entered |
| --- | --- | --- | --- | --- |
| src/files | 1,374 | 378 | 260 | 153 |
| src/files/preload | 4,313 | 2,136 | 1,360 | 942 |
| src/files/server | 12,218 | 6,300 | 4,001 | 1,866 |
| src/output | 4,698 | 2,231 | 1,054 | 1,131 |
| All | 22,603 | 11,045 | 6,675 (60%) | 4,092 |

Deleting every function that these runs never enter leaves about 18,500 lines. Deleting every line that they do not execute, with its share of headers and comments, leaves about 13,700.
Both bounds would also delete ordinary uses, because the suites run on one machine: the delivery to rank 0, histories, `reprise collect` and every takeover. The second
would delete each stop too. No unreached function has over 60 lines, and only seven have over 30. So the code is spread over many small cases, and no set of stops reaches 12,000.
That needs another design, such as the record and replay of rank 0's calls, or less than the ordinary uses.

## Structure

| Change | Commit | Lines |
| --- | --- | --- |
| `FileView` owns `Overlay`, `PathUsages`, `TaskStates`, `PathNotes` and `OutputResolver`, all with private data. Listings, reads and retention are free functions on it. `OpenRoute` names where an `open` goes | fdd09bd5 | +572 |
| `PathHistory` replaces four records of the last publication, and `HashQueue` three threads | e33083f0 | +147, with 110 for reading the old records |
| A task's listing of a predicated output on separate disks stops, as it did under `local`. An import does neither stop nor restart. **The stop is reverted,** since the use is ordinary | 4d61bda3, e15e7c0c | −80, and then +80 |
| Any write to a mapped file conflicts with tasks, and a child's mapping lasts until `munmap`. Writes no longer track their offsets | b9572340 | −76 |

These changes left 23,191 lines, which is more than before. Private data need accessors, and 16 more files need their includes and contracts. The estimate of 500 fewer lines
for one history was wrong: the records shared their subject, but each answers another question, and those rules stay.

Six of the 11 flags of a path became three enumerations: `Dependence`, `TaskAccess` and `Modification`. Two describe a launch, and moved to `OutputLaunches`. The other three are
independent facts, whose combinations are all legal.

### The storage of a history

| Option | Verdict |
| --- | --- |
| One log for all paths | Under `local`, every node writes. Appends from several machines lose records on NFS, and each node would read the records of all |
| A regular file for each path | It could hold the `PublicationLog` too. But it takes a block for each output, and a power loss can leave it empty |
| A symbolic link for each path | Chosen. A rename replaces it atomically, and in base 36 one publication fits in the inode. It holds at most 1,023 bytes |

`PublicationLog` therefore stays. It needs a record for each kept checkpoint, the directories above the outputs, and a list of all paths. Only the start of a resume uses it.

System calls on paths, with `write` and `fsync`, for 500 operations on 2 nodes, counted by `strace -f -c`:

| Operation | Before | After |
| --- | --- | --- |
| Outputs with distinct paths | 102,162 | 100,857 |
| Outputs with one path | 98,308 | 95,048 |
| Files of `main` | 44,041 | 44,571 |

A differential test compared the new code with ea68f614 on 120 random programs of `file_operations.cpp`. Each made a run, a branch and a return to the first branch,
on one machine, or on separate disks under `coordinator` or `local`. Each ran with the old build alone, with the new one alone, and with an upgrade before the second or the third invocation.
Statuses, lines and files were equal for 119. In the last, an unused `local` copy on rank 0's machine depends on timing, and also differs between two runs of the old build.

## Deletions that were rejected

| Mechanism | Net lines | Reason |
| --- | --- | --- |
| The resolved path of each point of an index launch | 20, in 9f8bf45a and its revert | An ensemble whose member directories are links to a scratch file system is ordinary |
| A thread of the program waits for running tasks | About 60 | A thread that compresses a log would restart the run. The stop for tasks that have created files knows only its own node, so a restart could silently repeat another node's append |
| `mprotect` | About 20 as a stop | Counting each shared mapping of a writable descriptor as a change saves 55, but copies an LMDB or SQLite input to every node |
| Links for `$ORIGIN` | About 20 | The stop needs the same search, and a job script that copies its executable is ordinary |
| The restart that fetches a `local` output after the runtime's end | About 55 | A script's `rm` of an output would stop |
| The program's file at the path of a skipped launch | About 150 | A program that clears its directory and then makes a predicated launch would stop on several machines |
| Write-back to the inode of another owner | 55 | A group that shares a case directory is ordinary |
| Files outside a moved working directory | About 50 | A stop needs the same detection, and has no easy remedy |
| Reads of the program's descriptors by tasks | 300 | It only detects, and a history that is open for reading and writing must stay asynchronous |
| `nftw`, `posix_spawn` actions, the C library's symbol table | 370 | Ordinary programs and `ctypes` use them |

Only the first was built. The other counts are estimates from reading.

Three large features could have a narrower promise. The first two would stop ordinary uses, and the third changes `--resume-from`.

| Large feature | Where | Narrower promise |
| --- | --- | --- |
| Code outside tasks uses outputs on separate disks, or under `--output-location local` | `writer_notes`, `output_history`, `output_requests`, `local_publications`, the store members of `OutputResolver`, and the links of the catalog: about 1,500 lines | Stop at the first look-up, rename or removal. That also stops `if exists(old): remove(old)` |
| A takeover continues the files of a lost disk | `original_sizes`, `leftover_files`, the prefixes of `CopiedFiles`, the snapshots of `repeated_inputs`: about 600 lines | Stop at any takeover without a shared working directory, once `main` has written a file |
| Branches share one working directory | `checkpoint_outputs`, `epoch_tree`, `later_outputs`: about 900 lines | A branch writes to a new directory |

## Tests as data

120 cases are now a `case.toml` for `harness/differential.py`, which removed about 1,300 lines. It compares the status, the output, the files and their modes, so most became stricter.
The other cases on files stay programs: they use several machines, inject a fault at a call, accept more than one outcome or count requests.
