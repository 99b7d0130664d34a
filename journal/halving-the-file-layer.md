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

## Remaining

The line counts are estimates from reading. Even all of these leave about 20,000 lines. The goal needs a narrower promise for one of the large features
below, or the record and replay of rank 0's calls in the place of the view.

| Mechanism | Lines | Cases | Proposal |
| --- | --- | --- | --- |
| Five records of the last publication of a path: `created_outputs`, `published_outputs`, `publication_log`, `local_publications` and the creation notes of `later_outputs` | 900 | branches-\*, restores-\*, delivery-local-\*, sites-local-\* | One log of (path, position, epoch, time, hash), about 400 lines. The formats of 0.5.0 and 0.6.0 need readers |
| Three background hashers: `ContentHashes`, `WholeFileHasher` and `PublishedOutputs` | 200 | known-1.11-\* | One queue. Their notes and throttles differ |
| A thread of the program waits for running tasks (`Outcome::ambiguous`) | 80 | context-thread-pool, entries-background-gzip-restarts-task | Restart at once. A restart repeats a task's `mkdir`, so first stop where tasks have created files, as for `chdir` |
| `mprotect`, `mremap` and the mappings of children | 110 | launches-mprotect-\*, launches-child-mapping-\*, mappings-mremap-\* | Count each shared mapping of a writable descriptor as a change at every launch |
| Links for `$ORIGIN` | 80 | specs-origin-library | A stop, which still needs the run path |
| Write-back to the inode of another owner | 55 | `AChangedFileKeepsItsOwnerAndExtendedAttributes` | Keep: a group that shares a case directory is ordinary |
| Files outside a moved working directory | 150 | restores-moved-case-repeats-log-rows | A stop needs the same detection, so it gains little |
| Reads of the program's descriptors by tasks, in stdio too | 300 | mappings-fscanf-shows-later-write, layer-task-descriptor-\* | Keep. It only detects, and a history that is open for reading and writing must stay asynchronous |
| `nftw`, `posix_spawn` actions, the C library's symbol table | 370 | specs-\*, reports-deepbind-plugin | Keep: ordinary programs and `ctypes` use them |

| Large feature | Where | Narrower promise |
| --- | --- | --- |
| Code outside tasks uses outputs on separate disks, or under `--output-location local` | `writer_notes`, `output_history`, `output_requests`, `predicated_outputs`, `local_publications`, the store members of `FileView`, and the links of the catalog: about 1,500 lines | Stop at the first look-up, rename or removal. That also stops `if exists(old): remove(old)` |
| A takeover continues the files of a lost disk | `original_sizes`, `leftover_files`, the prefixes of `CopiedFiles`, the snapshots of `repeated_inputs`: about 600 lines | Stop at any takeover without a shared working directory, once `main` has written a file |
| Branches share one working directory | `checkpoint_outputs`, `epoch_tree`, `later_outputs`: about 900 lines | A branch writes to a new directory |

`FileView` still has public data and the flags of `Usage`, and the cases are not yet data for one differential test.
