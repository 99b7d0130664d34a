# Known bug 1.4: another process sees the old content through its mapping

- Cases: known-1.4-other-process-sees-old-content
- Finder: a model tester of the part `known`
- Trigger: a child process has `state.txt` mapped; the parent updates it in place and signals through shared memory. The control
  reads with `read`.
- Expected: `the child sees new`, as in a plain run, or an error that names the file.
- Got: `the child sees old`, with status 0.
- Cause, as the tester read it: the write goes to a replacing copy (src/files/server/file_calls.cpp:182-187), and other processes
  move to it only at an intercepted call (src/files/server/copied_files.cpp:138).
- Fix: none yet, and none was tried. The cases are expected to fail.
