# A run hung once a copy of its run directory was resumed beside it

Case: sites-copy-hangs-concurrent-original. Found by a model tester of the part `sites`. A regression against 0.4.0, where both wrote to one journal in the same epoch.

**Symptom.** The original stopped at its next file change outside tasks, without a message.

**Cause.** With the run directories on another file system, both use the journal in the working directory. The copy claimed a later epoch there, which fences the original.

**Fix.** A resuming launcher locks that journal. If the lock is held, it continues with a fork, made of hard links, whose name follows from the path of its run directory.

**Failed attempt.** Forking for every copy. The original then lost the outputs that the copy had replaced (operator-run-directory-copy-loses-versions).

**Not covered.** `reprise node`, whose nodes may have different run directories and would not agree on a fork; a file system without locks.

**Cost.** If the original is the one that forks, or a forked run directory is moved, `--overwrite` leaves the earlier journal.
