# An intercepted call differed from the kernel's or the C library's

The file server reimplements path resolution and the calls on directories.

## About one file call in a million fails with EIO

Case: layer-early-end-of-file-fails-call. Found by a model developer, from one failure of numbers-close-races-with-open. Class 1, since a look-up
such as Python's `os.path.exists` takes the error for an absent file.

**Symptom.** A task's `OPEN` of an existing input gave "Input/output error", once in about a million opens on a loaded machine, with no message from the agent.

**Cause.** The file server sends its reply and closes the connection. For SOCK_SEQPACKET, Linux tests for a queued message and then for the end of the
connection, with no lock around both. If the send and the close fall in between, `recvmsg` returns 0 although the reply is queued. A plain C client and server
showed this 5 times in 7,117,898 exchanges, and a second `recv` got the reply each time.

**Fix.** `receive_reply` reads once more after a result of 0. The file calls, the program's join and a script's requests to its agent use it. The servers
are not affected, since their clients wait before they close. The case injects the early 0 with strace.

**Probably explained.** Two earlier runs under load ended with "the program exited with status 1" on one node and no cause. That message is this case's symptom
too, but those runs left no further evidence.

**Cost.** One more system call for a request to the agent that has no reply.

## `fprintf` prints `Success` for `%m`, and is slow

Cases: layer-fprintf-clears-errno, layer-log-line-slows-launches. Found by a model tester of the part `layer`.

**Symptom.** A wrong message, and 300,000 steps with a log line took over 15 s instead of 0.2 s. Both came with the
detection of failed writes.

**Cause.** The wrapper cleared `errno` to detect a failure, and took every formatted text for one that may leave the
buffer.

**Fix.** It compares the stream's error indicator, and measures the text first.

**Tests.** The cases.

**Cost.** A text is formatted twice once the program has written a file: 0.43 s for those steps.

## The other nodes see the files of a directory that rank 0 is renaming

Case: layer-renamed-directory-shows-temporary-files. Found by a model developer, from one failure of
clients-renamed-bytecode-cache under load. Class 1: a look-up or a listing gets a file that does not exist.

**Symptom.** `cp -r a b.new; mv b.new b` in a loop ended with "File exists" on some node, in about 85 of 95 runs of 12 iterations.

**Cause.** `cp` creates its files exclusively, so the journal forgets them when they are removed. A directory that moves with one
real `rename` made all changes to the view and the journal first. Until that `rename`, its files were real and had no entry,
which is how an original looks. The private `__pycache__` was the first guess, but the race needs none.

**Fix.** The journal forgets those paths after the real `rename`. The other removals already had that order.

**Cost.** None.

## Four functions differed from those of the C library

Case: specs-c-library-details. They were leads of a model tester of the part `specs`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `mprotect` could not make the mapping of an existing file writable | The descriptor is read-only until the first write | The call makes the copy, to which the mapping moves with write access |
| Entries of different directories had equal inode numbers | `d_ino` was the offset in the listing | It is a hash of the path |
| `nftw` kept the slash of `tree/`, and visited a linked directory twice | It compared only the ancestors | It strips the slashes, and keeps all visited directories |
| `fopen` ignored `,ccs=` | `fdopen` does not parse it | Such a stream opens the descriptor's path in `/proc` |

**Rejected.** The real inode number in `d_ino`. It differs between nodes, and `find` and `rm` sort large directories by it. So `d_ino` still
differs from `st_ino`, and between hard links.

## Copying a directory that contains __pycache__ fails on one of the nodes

- Cases: specs-copy-python-package, reports-pycache-in-new-directory, clients-renamed-bytecode-cache
- Finder: a model tester of the part `reports`
- Trigger: a wrapper script saves the Python sources with the results: `cp -r diagnostics results/sources`. The package has been
  imported before, so it has a `__pycache__`.
- Expected: status 0.
- Got: "cannot create directory 'results/sources/__pycache__': File exists" (or "No such file or directory"), and the run fails.
  docs/files.md says that such paths are direct, but not that copying a tree fails.
- Cause, as the tester read it: src/files/server/file_view.cpp:91 makes every `__pycache__` direct, also below a directory that
  exists only in the process's view.
- Fix: In a directory that the program has created, every process but the writer gets a private `__pycache__`, which follows a
  rename of that directory.
- Second fix: The writer recorded a renamed `__pycache__` in its view, and then could not remove the parent directory. It now
  renames only the real directory.
- Cost: Each node compiles the modules of such a directory. A fast-forward does not install its bytecode.
- Rejected: As part of the view, bytecode that tasks write would become an input that differs between nodes.

## A rename onto a direct path failed

Cases: `specs-direct-path-rename`. Found by a model tester of the part `specs`.

### How it showed

An atomic update of a file in `REPRISE_DIRECT_PATHS` got `EXDEV`.

### Cause

The source is in the view, and the destination is not.

### Fix

Every process copies its file beside the destination, renames that, and removes the source from its view.

### Test

The case.

### Cost

The copy.

### Rejected and left open

Open: the reverse rename and a directory still get `EXDEV`, after which `mv` copies.

## Renaming a directory replaced it by a new one

Cases: `specs-directory-rename`, `reports-rename-working-directory`. Found by a model tester of the part `specs`.

### How it showed

It lost its mode and time, and a process inside it lost its working directory.

### Cause

The writer created the destination, and moved the entries one by one.

### Fix

If the real tree equals the view's, the writer journals every entry, and then renames the directory itself. Other
processes find their working directory by its inode, whether rank 0 is ahead of them or behind.

### Test

The cases, and `ARenamedDirectoryKeepsItsIdentity`.

### Cost

One more traversal of the tree.

### Rejected and left open

A private tree of real directories would replace this emulation, but was too risky for the time.

Open: a directory that holds a failed epoch's files still moves entry by entry, and keeps only its mode.

## A new directory showed the files of the link that it replaced

Cases: `specs-link-replaced-by-directory`. Found by a model tester of the part `specs`.

### How it showed

A node that was ahead of rank 0 read a file of the link's old target.

### Cause

Entries below a directory of the view were looked up at the real path, which was still the link.

### Fix

A directory of the program has no real entries while its real path, or one above it, is a link.

### Test

The case.

### Cost

One `lstat` for each such directory in a path.

## Moving a directory to another file system lost the results

Cases: `specs-move-across-file-systems`. Found by a model tester of the part `specs`.

### How it showed

The rename failed half-way on rank 0 and succeeded on the others. `mv` then failed, and the script removed the only
copy.

### Cause

No role compared the mounts, so `EXDEV` came from the middle of the move.

### Fix

`rename` and `link` compare the mounts of the closest existing directories first, on every node.

### Test

The case.

### Cost

Two `statx` calls for a rename between directories.

## A program that the run copies or builds does not find its libraries through $ORIGIN on the other nodes

- Cases: specs-origin-library, reports-generated-library-dependency
- Finder: a model tester of the part `reports`
- Trigger: a wrapper script copies the model and its library into the case directory, to pin the version, and starts that copy.
  Its RUNPATH is `$ORIGIN`, as in relocatable CMake, Spack and conda builds.
- Expected: status 0.
- Got: "error while loading shared libraries: libphysics.so" on node 1, and status 127.
- Cause, as the tester read it: src/files/server/file_calls.cpp:311-317 links the executable alone into a new private directory,
  so `$ORIGIN` and `/proc/self/exe` lead to no sibling file. docs/files.md does not list this limit.
- Fix: The private directory mirrors the program's path, and links the libraries in the `$ORIGIN` directories of its run path.
- Remainder: The loader opens a dependency without the wrappers. So it sees the real files if it searches LD_LIBRARY_PATH, an
  absolute run path, or `$ORIGIN` of a program that the run has not written.

## A relative path of an executable failed in a new directory

Cases: `specs-relative-exec`. Found by a model tester of the part `specs`.

### How it showed

`mkdir case; cd case; ../model` failed on the other nodes.

### Cause

The server let the caller use its own spelling, which the kernel resolved from a proxy directory.

### Fix

It does so only if that spelling leads to the same file from the process's real working directory.

### Test

The case.

### Cost

Two `stat` calls.

## `rename` and `rmdir` accepted paths that Linux refuses

Cases: `specs-trailing-slash`. Found by a model tester of the part `specs`.

### How it showed

`mv file missing/` renamed the file, `mv link/ other` moved the link's target, and `rmdir d/.` removed the directory.

### Cause

All calls shared one resolution, which followed the last link before a trailing slash and dropped a final dot.

### Fix

Calls that create, remove or rename an entry resolve its name without following it, and then check the slash and the
dots as the kernel does.

### Test

The case, and `NamesWithSlashesAndDotsFailAsInTheKernel`.

### Cost

None.

## Every node wrote the program's files named `node-*`

Cases: `stress-node-prefix-in-run-directory`. Found by a model tester of the part `stress`.

### How it showed

With `--run-directory .`, `node-levels.txt` had each row once for each node.

### Cause

Every such name in the run directory was a direct path.

### Fix

Only `node-` with digits is.

### Test

The case.

### Cost

None.
