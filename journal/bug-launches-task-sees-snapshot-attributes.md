# A task saw the link count, the blocks and the change time of a snapshot

Cases: launches-task-sees-snapshot-attributes and launches-tar-in-task-sees-changed-file, found by a model tester of the part `launches`.
Both are regressions of the snapshots for tasks.

**Symptom.** `stat` gave 0 links and 0 blocks. `tar` failed with "file changed as we read it".

**Cause.** A snapshot has no name, gets its content at the first `open`, and had its mode and time set again at each use.

**Fix.** The status has the file's link count, the blocks that its size needs, and its modification time as the change time. The server sets a
snapshot's attributes only if they differ.

**Not covered.** `du` in a task counts the holes of a sparse file. A child that inherits the descriptor sees 0 links.
