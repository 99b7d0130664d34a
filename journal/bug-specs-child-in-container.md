# A child process in another mount namespace silently acts on the real files from every node

- Cases: specs-child-in-container
- Finder: a model tester of the part `specs`
- Trigger: the wrapper runs a post-processing tool in a container; `unshare --mount` stands for `apptainer exec`. The tool appends
  to a table. 3 nodes.
- Expected: one line, or a refusal that names the cause.
- Got: three lines, with status 0 and no warning.
- Cause, as the tester read it: src/files/preload/server_calls.cpp:30-34 disables the library without a message. Only a process
  that creates the runtime is refused (src/runtime/file_hooks.cpp:57-67).
- Fix: none yet, and none was tried. The cases are expected to fail.
