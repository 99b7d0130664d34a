# A run hung once a copy of its run directory was resumed beside it

Case: sites-copy-hangs-concurrent-original. Found by a model tester of the part `sites`. A regression against 0.4.0, where both wrote to one journal in the same epoch.

**Symptom.** The original stopped at its next file change outside tasks, without a message.

**Cause.** With the run directories on another file system, both use the journal in the working directory. The copy claimed a later epoch there, which fences the original.

**Fix.** A resuming launcher locks that journal. If the lock is held, it continues with a fork, made of hard links.
The run directory records its name, and a file in the working directory repeats that for nodes with an empty disk.

**Failed attempt.** Forking for every copy. The original then lost the outputs that the copy had replaced (operator-run-directory-copy-loses-versions).

**Second failed attempt.** Naming the fork by the path of the run directory alone. A later copy at that path took the stale fork, and repeated file operations
(quorums-new-copy-uses-stale-fork, found by a model tester of the part `quorums`).

**Not covered.** `reprise node`, whose nodes may have different run directories: it neither forks (sites-node-copy-hangs-concurrent-original, which is expected to fail), nor removes the stale file of a deleted copy; a file system without locks.

**Cost.** If the original is the one that forks, `--overwrite` leaves the earlier journal.
