# Further ways for a task to miss the files of its launch

A model tester of the part `mappings` found these. Each name is that of a case, after `mappings-`. An asterisk marks a regression against 0.4.0.

| Case | Cause | Fix |
| --- | --- | --- |
| kept-stream-misses-appended-rows\*, fscanf-shows-later-write | Only `fgets`, `fread` and `getdelim` renewed a snapshot and checked a read | `fscanf`, `getc`, `getline` and the unlocked functions do too, and `fseek` checks |
| child-reads-stale-kept-descriptor\* | The child of `vfork` renewed its own descriptor, and recorded that in its parent's tables | It leaves the tables alone, and `exec` renews the inherited snapshots |
| kept-descriptor-misses-store-on-tmpfs\* | A store to a mapping left the change time, which validates a kept snapshot | The first writable mapping changes that time |
| kept-descriptor-stale-after-rename\* | The server finds a snapshot's file by its path | After a rename of that path, launches become synchronous |
| mremap-of-snapshot-crashes\* | A snapshot does not grow | Extending its mapping makes launches synchronous |
| task-sees-no-group-or-xattr\* | A look-up returned the snapshot | It returns the file itself, with the size and time of the launch |
| task-process-pool-keeps-first-view\* | A process keeps the position of the task that has started it | Once a later task has written to a pipe, a reply that differs between the two makes launches synchronous |
| main-pool-shows-later-file, task-pool-gets-other-directory | A shared thread's `stat` and `getcwd` were not checked | They are. See bug-context-thread-pool.md |
| synchronous-output-deadlocks-in-h5py | Only a synchronous launch detected its stall | The wait for an output does too |
| fifo-concurrent-writers-hang | The server closed its discarding reader between two writers | It stays open |
| fifo-reused-by-inside-reader | The note of an outside peer belonged to the path | It belongs to one creation of that path |
| fifo-after-recovery | A new rank 0 kept its private FIFO | It takes the real one if it has not opened that FIFO yet |

**Cost.** A thread of `main` that looks up a changed file waits for the earlier running tasks. Tasks that write to the pipes of their own
children cause a restart if those children read a file that differs between their launches.

**Not covered.** A kept descriptor of a file that `main` has removed and still writes; wide-character input; `posix_spawn` with an inherited kept
descriptor. A task sees the present group and extended attributes, and none of the latter through a descriptor or after a later `chmod`.
