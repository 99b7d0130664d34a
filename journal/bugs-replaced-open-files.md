# A descriptor or a mapping kept the replaced file

The first write to a file that the program has read replaces it by a copy.

## Known bug 1.4: another process sees the old content through its mapping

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

## A fork stops the run if an open input was renamed or removed

Case: layer-child-counts-as-write. Found by a model tester of the part `layer`.

**Symptom.** `the program first writes to the open file ...`, although it never wrote. A regression of the fix for
specs-child-shares-descriptor.

**Cause.** A fork makes deferred descriptors writable.

**Fix.** A renamed file is followed, and a fork leaves a removed one deferred.

**Tests.** The case, and `tests/bugs/cases/descriptor-calls`.

**Cost.** Every node still copies a file that is open with `O_RDWR` at a fork: 4 s for 1 GiB. After `vfork`, it is too
late to give both processes one offset.

## A slow node opens rank 0's copy of an input

Case: reader-opens-unchanged-copy. Found by the model that fixed the descriptors, in 2% of loaded runs with two SQLite
connections.

**Symptom.** SQLite reported a read-only database on one node. With gates, a node read what rank 0 wrote later.

**Cause.** Until its first change, rank 0's copy has the size, mode and time of the original. A node that had seen those
attributes before did not look at the journal again.

**Fix.** The inode counts too, both when a path is resolved and when it is opened.

**Tests.** The case.

**Cost.** None.

## Every `open` releases the process's record locks

Case: reports-sqlite-lock-released. Found by a model tester of the part `reports`.

**Symptom.** SQLite lost committed rows.

**Cause.** The server's descriptor was duplicated to the lowest number, and then closed.

**Fix.** The socket moves out of the way before the reply, so the descriptor arrives with the lowest number. That also
gives a cached append the lowest number.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** None. `truncate`, `freopen` and the open action of `posix_spawn` still close a descriptor of their file.

## A child does not share the offset of a deferred descriptor

Case: specs-child-shares-descriptor. Found by a model tester of the part `specs`.

**Symptom.** The parent's line was lost, or overwrote the child's.

**Cause.** Close-on-exec descriptors stayed deferred at a fork, so the child made its own writable.

**Fix.** They become writable before `fork`, `vfork`, a `dup2` action and `SCM_RIGHTS`.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** A fork copies the files that are open with `O_RDWR`, except those of libgfortran and HDF5, which open inputs
so.

## Some calls cannot write to a descriptor that is open for writing

Cases: specs-dprintf-read-write, reports-unwrapped-write. Found by model testers of the parts `specs` and `reports`.

**Symptom.** `dprintf`, `pwritev2` and `aio_write` failed with `EBADF`.

**Cause.** A deferred descriptor is read-only until a wrapped call writes.

**Fix.** The remaining read and write calls of the C library are wrapped, and `F_GETFL` reports `O_RDWR`. A descriptor
that was opened read-only no longer becomes writable.

**Attempts.** Copying at `open` for every caller but libgfortran and HDF5 was considered. It must either record the file
as read, which refuses a lock file that differs between machines, or never record it, which accepts inputs that differ.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** None. `mprotect` of a read-only shared mapping, and `io_uring`, still fail on a deferred descriptor.

## `flock FILE program` hangs if the file exists

Cases: specs-flock-existing-file, reports-flock-wrapper-hang. Found by model testers of the parts `specs` and `reports`.

**Symptom.** One node held the lock and waited for the others.

**Cause.** All nodes locked the real inode.

**Fix.** Only rank 0 locks it, which still excludes another job. Another node locks a private copy, which its later
opens get too. Its shared lock on a file above 4 KiB is left out, since HDF5 locks every input.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** One request for each lock on a reader.

## A write to a renamed file goes to the new file at its old path

Cases: specs-write-after-rename, reports-write-after-rename. Found by model testers of the parts `specs` and `reports`.

**Symptom.** The new file was overwritten in the middle, with status 0.

**Cause.** A deferred descriptor was resolved by its first path.

**Fix.** The server looks for the entry with the same original, version or copy. A file that has lost its last path gets
an anonymous copy.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** The first write to a removed file still stops the run if this node has only a placeholder of it, or if it has
other hard links.

## Open outputs read as zeros

Cases: `stress-evicted-placeholder-reads-zeros`. Found by a model tester of the part `stress`.

### How it showed

With more than eight outputs open for reading and writing, a recovery read zeros from the first ones.

### Cause

Only eight placeholders were kept. An evicted one that was still open was never filled.

### Fix

A placeholder for which the program has a descriptor stays until its first read.

### Test

The case.

### Cost

One sparse file for each output that is opened in this way and never read.

## A reader with a high number misses the program's writes

Case: stress-high-descriptor-stale-read. Found by a model tester of the part `stress`.

**Symptom.** Old content, with status 0.

**Cause.** The tables ended at 4,096 descriptors and 1,024 replacements, and duplicates above 9 were ignored.

**Fix.** Readers are found in `/proc`. Their kind is copied by every duplication, and is valid only for the same inode.
Beyond the table's 2^20 entries, a descriptor counts as the program's. Replacements are a list without a limit.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** 10 MiB of address space in each process.
