# A process or a call bypassed the file server

Containers, FIFOs and internal calls of the C library acted on the real files from every node. See [the stops](file-stops.md).

## A child in another network namespace acts on the real files from every node

Cases: clients-container-network-namespace and clients-container-network-and-pid-namespaces. The model that fixed
bugs-calls-that-escape.md#a-child-process-in-another-mount-namespace-silently-acts-on-the-real-files-from-every-node noted it as a remainder.

**Cause.** The server's abstract socket exists only in its own network namespace.

**Fix.** The server has a second socket, with a file in `/dev/shm`. A process that the first refuses connects through `/proc/PID/fd`, if that
link has the run's random name. One in a user or PID namespace cannot follow that link, and uses the file's name.

**Cost.** A killed agent leaves that empty file behind. The next agent or local launcher that exits in the same mount namespace removes it. The first version
of the fix unlinked the file at once for that reason, and so left the second case open.

**Remainder.** A container that also has its own `/dev/shm` reaches neither socket.

**Rejected.** A socket in the run directory makes `shutil.copytree` and `std::filesystem::copy` of a backup fail. An inherited descriptor is
lost when a process closes those that it does not know.

The case clients-container-with-own-shared-memory shows the remainder, and is expected to fail.

## A FIFO hung the run if an outside reader followed one inside the run

Case: mappings-fifo-late-outside-reader-hangs. Found by a model tester of the part `mappings`.

**Cause.** A FIFO that had had a reader inside the run counted as having one, so rank 0 [noted](bugs-calls-that-escape.md#a-fifo-with-an-outside-reader-hung-the-run) no
outside peer.

**Fix.** Rank 0 forgets both ends when no process of the run has the FIFO open or is opening it. A note holds for the number of inside readers
so far, so a slower node does not apply it to an earlier use.

**Cost.** Rank 0 lists the descriptors of its processes when the program opens a used FIFO.

**Not covered.** An inside reader after an outside one, unless the program creates the FIFO again.

## A FIFO with an outside reader hung the run

Case: pipes-fifo-with-outside-reader-hangs. A regression of bugs-calls-that-escape.md#all-nodes-share-a-fifo-that-the-program-creates, whose author noted it as a cost.

**Cause.** Each node has its own FIFO, and a process outside the run opens only rank 0's. The other nodes waited in `open` for ever.

**Fix.** If rank 0's `open` returns although no process of the run has asked for the other end, the peer is outside, and rank 0 notes that. The
servers of the other processes then read and discard what their programs write. The run stops and names the FIFO if the outside peer is
the writer, or if a new rank 0 has to continue the bytes: neither can be repeated.

**Cost.** While a process waits for the other end of its own FIFO, its server looks for the note every 50 ms.

**Not covered.** A program that opens the FIFO for reading and writing, so that no `open` shows a peer. Other nodes block when theirs is full.

## A plugin with `RTLD_DEEPBIND` writes on every node

Case: reports-deepbind-plugin. Found by a model tester of the part `reports`.

**Symptom.** 12 lines instead of 4.

**Cause.** It binds to the C library before the preloaded one.

**Fix.** Before such a `dlopen`, and before one of the C library itself, the entries of the wrapped functions in the C
library's symbol table are pointed to the wrappers.

**Attempts.** Dropping the flag would change which of the plugin's own symbols it calls. Patching its offset table
afterwards would miss its constructors, and lose the tail call from which `dlopen` takes the search path.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** A function that a later preloaded library also replaces is left alone, since that one might find the wrapper.

## All nodes share a FIFO that the program creates

Cases: reports-fifo-directory-remains, found by a model tester of the part `reports`; pipes-fifo-mixes-nodes and
pipes-fifo-survives-recovery, found by the model that owns the wrappers.

**Symptom.** With a random name, a directory remained for each rank above 0. With a fixed name, as in
`mkfifo rows; sort <rows >sorted & ./model rows`, rank 0's reader got a mixture of all nodes' rows, with status 0.

**Cause.** FIFOs were outside the view, so every node created, opened and removed the real one.

**Fix.** A FIFO is a file of the view like any other: rank 0 creates the real one, and each other process its own. The server only
returns its location, because `open` waits for the other end. The removal of an existing FIFO goes through the view too, since
`rm -f rows; mkfifo rows` would otherwise remove rank 0's new one. A promoted process keeps using its own, which may be open.

**Cost.** A process outside the run reaches only rank 0's FIFO, so the other nodes wait in `open`. It used to get every row once for each
node. `REPRISE_DIRECT_PATHS` restores that.

**Not covered.** A FIFO that existed before the run is still shared, since its other end is usually outside the run. Sockets stay real,
because `connect` is not intercepted.

**Open case.** limits-existing-fifo-is-shared, for a FIFO that existed before the run.

## `mknod` acts on every node

Case: reports-mknod-marker. Found by a model tester of the part `reports`.

**Symptom.** `FileExistsError` on all nodes but one.

**Cause.** It was not wrapped.

**Fix.** A regular file is created through `open`. A list of the C library's path functions also showed `mkfifoat`,
`futimesat`, `lremovexattr`, `scandirat` and `execveat`; `getdents64` is wrapped too.

**Tests.** `tests/bugs/cases/unwrapped-path-functions`.

**Cost.** None. `wordexp`, `fanotify` and `dlmopen` still see the real files.

## A child process in another mount namespace silently acts on the real files from every node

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

## A job that inherits the run's environment cannot open any file after the run has ended

- Cases: specs-inherited-environment
- Finder: a model tester of the part `specs`
- Trigger: the wrapper script submits the next job or the post-processing. The reproducer's stand-in for sbatch saves the
  environment, and starts the job with it after the run.
- Expected: the job prints `1.5`.
- Got: every path call outside the system directories fails with EIO ("Input/output error"), so the job cannot even read its
  script. A chained `reprise run` reports that it "cannot find an executable program".
- Cause, as the tester read it: src/files/preload/server_calls.cpp:30-38 accepts any REPRISE_FILE_SERVER with that inode number,
  and line 46-47 turns a refused connection into EIO. docs/cluster.md and docs/files.md do not mention it.
- Fix: A new process whose server refuses the connection acts directly, unless it descends from the program. The soft RLIMIT_LOCKS
  marks descendants: Linux does not enforce it, and a submitted job does not inherit it.
- Remainder: A job that starts on the same machine before the run has ended joins the view, and gets EIO after that end.
- Rejected: Acting directly after every refusal would let an orphan of a failed epoch change the real files.

## An open action of `posix_spawn` truncates another file

Cases: specs-spawn-chdir-truncates, reports-spawn-chdir-truncates. Found by model testers of the parts `specs` and
`reports`.

**Symptom.** A file in the parent's directory was emptied.

**Cause.** The file was opened when the action was added.

**Fix.** The actions are carried out on the view at the spawn, in order, following `chdir`, `fchdir` and `dup2`. The
child reopens the parent's descriptors through `/proc`, which no earlier action can disturb.

**Tests.** `tests/bugs/cases/child-process-calls`.

**Cost.** It reads glibc's private list of actions, whose layout that test checks.

## `system` and `popen` escape the view

Cases: specs-system-without-preload, reports-system-without-preload. Found by model testers of the parts `specs` and
`reports`.

**Symptom.** After `unsetenv("LD_PRELOAD")`, every node ran the command on the real files.

**Cause.** The C library starts the shell with internal calls.

**Fix.** If a variable is missing, the command becomes `VARIABLES exec /bin/sh -c COMMAND`. Changing `environ` for the
call would race with other threads. `fexecve` and `execveat` are wrapped too.

**Tests.** `tests/bugs/cases/child-process-calls`.

**Cost.** One more `exec` in that case.
