# A child process in another mount namespace silently acts on the real files from every node

- Cases: specs-child-in-container, specs-container-bind-mounts, clients-container-read-only-mount
- Finder: a model tester of the part `specs`
- Trigger: the wrapper runs a post-processing tool in a container; `unshare --mount` stands for `apptainer exec`. The tool appends
  to a table. 3 nodes.
- Expected: one line, or a refusal that names the cause.
- Got: three lines, with status 0 and no warning.
- Cause, as the tester read it: src/files/preload/server_calls.cpp:30-34 disables the library without a message. Only a process
  that creates the runtime is refused (src/runtime/file_hooks.cpp:57-67).
- Fix: The server compares the peer's mount table with its own. It serves the paths that both share, translates a bind mount of the
  working directory, and leaves the others direct, as it does a change on a read-only mount and every path after `chroot`. It
  still accepts only its own user.
- Remainder: A container acts directly if it drops LD_PRELOAD, lacks `/proc`, or has a network namespace, in which the server's
  abstract socket does not exist. clients-container-network-namespace shows that, and is expected to fail. `exec`, `chdir` and
  `realpath` through a translated path see the real files.
- Failed attempt: The first version also served a process that had removed its `/proc`, so bubblewrap could not bind the working
  directory. The case is clients-container-without-procfs.
- Cost: One `stat` in `/proc` for each path request, and two mount tables for each of a container.
- Rejected: A stop at the start of a container would refuse tools that only read.
