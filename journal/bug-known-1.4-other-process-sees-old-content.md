# Known bug 1.4: another process sees the old content through its mapping

- Cases: known-1.4-other-process-sees-old-content
- Finder: a model tester of the part `known`
- Trigger: a child process has `state.txt` mapped; the parent updates it in place and signals through shared memory. The control
  reads with `read`.
- Expected: `the child sees new`, as in a plain run, or an error that names the file.
- Got: `the child sees old`, with status 0.
- Cause, as the tester read it: the write goes to a replacing copy (src/files/server/file_calls.cpp:182-187), and other processes
  move to it only at an intercepted call (src/files/server/copied_files.cpp:138).
- Fix: a process that makes a shared read-only mapping outside tasks installs a handler for SIGURG, which moves its mappings to their copies.
  After a replacement, the server signals the processes that still map the old inode, and the writer's call waits until they have moved.
- Cost: one more request for each replacement. The signal can end a `poll` or a sleep of such a process with EINTR.
- Not covered: a process that blocks or handles SIGURG itself, or that no longer descends from the command. It moves at its next
  intercepted call, as before, and the writer waits for at most 2 s.
- Rejected: a copy at `mmap`, which would copy every mapped input on every node.
