# An output was incomplete, or its staging failed

A task returned with buffered data, or staged files exhausted a limit.

## After one large output, a small one waited for ever

Cases: `connectors-small-output-waits-after-large`. Found by a model tester of the part `connectors`.

### How it showed

A file of 3 bytes waited for free space although 694 MiB were free.

### Cause

Every file demanded the space of the largest one so far.

### Fix

That size is only preferred. A file requires the size of the earlier ones whose paths differ only in digits, or else at
most 256 MiB.

### Test

The case.

### Cost

None.

## Staged versions of one output filled the disk, and the run hung

Cases: `connectors-staged-outputs-fill-disk`. Found by a model tester of the part `connectors`.

### How it showed

Behind one slow task, 47 versions of a restart file were staged. The run then waited for space that only their
confirmation could free.

### Cause

The limit of 256 MiB counted only confirmed files.

### Fix

Issuing blocks while too many launches with outputs are unconfirmed: 8 at first, and then as many as make 256 MiB at the
largest size so far, from 2 to 32.

### Test

The case.

### Cost

A burst of more than 32 launches with outputs waits for the earlier tasks. An index launch counts once.

### Other attempts, and what remains

Blocking the tasks by the staged bytes would be exact, but a blocked task may occupy the worker that an earlier one
needs. The sizes are estimates, so 32 files that are far larger than all earlier ones can still fill a disk.

## With `coordinator`, the staging path had another file name

Cases: `connectors-staging-name-in-archive`. Found by a model tester of the part `connectors`.

### How it showed

The member of a ZIP archive was named `1-4`, and a `.tar.gz` was no TAR archive.

### Cause

The staged file was named after the epoch and the position, with only the last extension.

### Fix

It has its final name, in a directory of its own.

### Test

The case.

### Cost

One directory for each staged file.

## An output that its task had not closed lacked its data

Cases: connectors-unclosed-output-published-empty, delivery-checkpoint-precedes-open-output, and delivery-checkpoint-precedes-library-buffer. Found by a model tester of the part `connectors`.

**Symptom.** With `coordinator`, a Fortran task without `CLOSE` left an empty file, with status 0. On a shared file system, the file stayed empty if the
program was killed after the next checkpoint.

**Cause.** The file was copied or synced when the task returned, and the buffer was written at the end of the program.

**Fix.** After a task with an output, the Fortran binding closes the unit that has the file open, and the Python binding flushes the file and collects garbage if it is
open. A file that is still open is an error where it is copied. On a shared file system, its C stream is flushed, and so is the
`std::filebuf` that owns that stream: the preloaded library notes its address at each write, and verifies it before the flush.

**Test.** The first two cases.

**Cost.** A listing of the process's descriptors for each output file.

**HDF5.** If the file is still open, the runtime also calls `H5Fflush` for it in each loaded HDF5 library that is thread-safe:
delivery-checkpoint-precedes-open-hdf5. Another task may be inside any other library, so a call there could corrupt its state.
It first did so for a file of any format, and hung while `main` held the library's lock (versions-hdf5-flush-deadlocks, found by a model tester of the part `versions`).
It now requires HDF5's signature in the file.
A flush leaves the latest format marked as open, and a close would invalidate the program's handle: versions-open-hdf5-unreadable, which is expected to fail.

**What remains.** The runtime cannot flush a NetCDF file that outlives its task (delivery-checkpoint-precedes-open-netcdf), an HDF5 that is not thread-safe, a `std::wofstream`, or a `std::ofstream` that is linked statically
or was moved after its last write. An error on a shared file system would refuse programs that
are right without a fault, or that only leak an unbuffered descriptor. Waiting for the file to be closed would prevent every checkpoint.

## The first file of a Python task with two `OutputFile` parameters is lost

- Case: defaults-python-second-output-file-drops-first. It fails on 3920f81 too
- Finder: a model tester of the part `defaults`
- Cause: A launch has one output path, and the second parameter replaced it. C++ refuses such a task when it compiles.
- Fix: The launch raises `TypeError`, unless both paths are equal.

## The flush of an open `std::ofstream` raced with the next task

Case: delivery-flush-races-with-next-task. Found by reading, by a model that reviewed the fix of
[connectors-unclosed-output-published-empty](bugs-open-and-staged-outputs.md#an-output-that-its-task-had-not-closed-lacked-its-data). A regression against 0.4.0.

**Symptom.** Independent tasks share a stream under a mutex, and each closes the file of its predecessor. 4 of 300 files were wrong, with status 0.

**Cause.** The runtime flushed the buffer after the task had released its mutex, while the next task wrote the same buffer in `close()`.

**Fix.** The flush, and the `overflow()` and `xsputn()` of a task, take the lock of the buffer's C stream. `fclose` waits for the flush already.

**Cost.** An uncontended lock for each such call in a task.

## The copies of an overwritten output accumulated on a busy machine

Formerly `delivery-superseded-copies-accumulate`.

Test: `LocalRunOutputTest.CopiesOfAnOverwrittenFileDoNotAccumulateBetweenCheckpoints`, which failed under load. Found by the project's own test run.

**Symptom.** A file of 1 MiB is overwritten 200 times. On one core with three busy loops, a node held 195 MiB of copies at the peak.

**Cause.** The removal of superseded packs was a job of the delivery pool, whose threads have a low priority. Nothing made the writers wait for it, or for
node 0 to process their reports.

**Fix.** Node 0 removes the packs in the thread that processes the reports, with concurrent requests. After each 8 MiB of overwriting versions, a writer
waits for an acknowledgement through the report tree. The peak is 39 MiB under the same load. A holder that exceeds the transfer timeout is skipped for a minute.

**Cost.** One round trip to node 0 for each 8 MiB that a node overwrites. Files that are written once, and a shared file system, are not affected.

**Rejected.** Blocking the issuing thread: each node may already have confirmed 256 MiB.

## With `local` and little free space, a successful run published nothing

Cases: `files-local-outputs-never-published`. Found by a model tester of the part `files`.

### How it showed

With 200 MB free, the previous job's result stayed at the path, with status 0.

### Cause

Below 256 MiB, a file was staged in the node's directory or in `/dev/shm`, and nothing delivers from there under
`local`.

### Fix

When the task returns, the size is known. The file then moves beside its final path, and the task waits only if it does
not fit. The parts of a store are staged there at once.

### Test

The case.

### Cost

With `local`, a full disk delays the task, and so the checkpoints.

### Other attempts, and what remains

Copying in the writer's thread would not block the task, but the nodes of one machine order their versions on the
premise that all earlier ones are already staged.

## After one rename, the copies of all removed outputs stayed

Cases: `known-3.1-rename-keeps-copies`. Found by the review of known bugs, and reproduced by a model tester.

### How it showed

60 outputs of 1 MiB, each removed after the next, occupied 180 MiB.

### Cause

The publisher could not tell a removed file from a renamed one, so one flag turned off every release.

### Fix

The flag is gone. With [the history of outputs](bugs-collect.md#reprise-collect-undid-what-the-program-had-done-to-its-outputs), the catalog releases each
version that has no name left, also between checkpoints. The case now measures 3 MiB.

### Test

The case.

### Cost

None.

## An output that is open in HDF5 with a page buffer is not flushed

Case: numbers-paged-hdf5-not-flushed, which is expected to fail. Found by a model tester of the part `numbers`. Class 1, also in 0.4.0.

**Symptom.** A task leaves such a file open, and the program is killed after the next checkpoint. The run succeeds with an empty output.

**Cause.** Only a file with HDF5's signature is flushed, and a page buffer holds the signature back until the first flush.

**Failed attempt.** Asking the library about every unclosed output passed this case, but hung programs that hold its lock while they wait for a task
(versions-hdf5-flush-deadlocks).
