# A child process in another mount namespace silently acts on the real files from every node

- Cases: specs-child-in-container, specs-container-bind-mounts
- Finder: a model tester of the part `specs`
- Trigger: the wrapper runs a post-processing tool in a container; `unshare --mount` stands for `apptainer exec`. The tool appends
  to a table. 3 nodes.
- Expected: one line, or a refusal that names the cause.
- Got: three lines, with status 0 and no warning.
- Cause, as the tester read it: src/files/preload/server_calls.cpp:30-34 disables the library without a message. Only a process
  that creates the runtime is refused (src/runtime/file_hooks.cpp:57-67).
- Fix: none yet. The cases are expected to fail. A draft passes them, but has had no independent test:
  the server compares the peer's mount table with its own, serves the paths that both share, translates a bind mount of the working
  directory, and leaves the others direct. It cannot reach a container that drops LD_PRELOAD or has a network namespace.
- Rejected: A stop at the start of a container would refuse tools that only read.
