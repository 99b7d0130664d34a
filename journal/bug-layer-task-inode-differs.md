# In a task, `fstat` and `stat` gave different inodes for one file

- Case: layer-task-inode-differs
- Finder: the model that fixed the snapshots of tasks noted it as a remainder
- Symptom: `os.path.samestat` was false for one file of `main`, with status 0.
- Cause: a task saw the inode of a snapshot. The server evicts snapshots, and the next call made a new one.
- Fix: `ContentHistory::get_snapshot_id` derives the identity from the file and its version at the launch. It is in the replies to a look-up,
  an open and a renewal, and the `stat` functions report it.
- Rejected: the file's own inode. HDF5 and SQLite would share one cache between tasks that see different versions.
- Not covered: a program that a task executes sees the snapshot's inode through an inherited descriptor.
