# One run directory owns a journal in the working directory

Cases: finals-overwrite-removes-journal-of-unused-copy, copies-second-successor-shares-journal, sites-copy-hangs-concurrent-original,
sites-node-copy-hangs-concurrent-original and operator-run-directory-copy-*.

**Problem.** If the run directory is on another file system, the journal of file versions is in the working directory. Copies of the run directory
shared it. That caused six bugs, and took locks, forks, fork pointers, a fork position and links to the copies. A copy that had never been resumed
still lost the journal at an `--overwrite` of its original, and then repeated its renames over the user's files.

| Option | Result |
| --- | --- |
| Keep every journal | All versions of each overwritten run stay in the working directory |
| Refuse a resume whose journal is missing | It refuses a node-local working directory that the next job finds empty, where repeating the file operations is right |
| A flag in the run directory that says that the journal has versions | The same, and run directories of 0.5.0 lack it |
| Refuse the copy while its original exists, and let `--overwrite` record the deleted journal | Chosen. It removes about 50 lines more than it adds |

The record is one line in `.reprise-deleted-journals-UID`. It goes away with the working directory, so an emptied one resumes as before. It also
covers a backup that is restored at the original's path. A moved run directory succeeds its former path, and so does the first resumed copy of a deleted one.

**Wrong guess.** Two paths with different device numbers are not always two directories: identity-overwrite-deletes-live-nodes has one run directory
under three FUSE mounts. A probe entry now tells a second mount from a copy.

**Cost.** A copy of the run directory alone no longer resumes in the same working directory. A fork of 0.5.0 is still followed.
