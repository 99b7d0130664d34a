# Some calls cannot write to a descriptor that is open for writing

Cases: specs-dprintf-read-write, reports-unwrapped-write. Found by model testers of the parts `specs` and `reports`.

**Symptom.** `dprintf`, `pwritev2` and `aio_write` failed with `EBADF`.

**Cause.** A deferred descriptor is read-only until a wrapped call writes.

**Fix.** The remaining read and write calls of the C library are wrapped, and `F_GETFL` reports `O_RDWR`. A descriptor
that was opened read-only no longer becomes writable.

**Attempts.** Copying at `open` for every caller but libgfortran and HDF5 was considered. It must either record the file
as read, which refuses a lock file that differs between machines, or never record it, which accepts inputs that differ.

**Tests.** `tests/bugs/cases/descriptor-calls`.

**Cost.** None. `mprotect` of a read-only shared mapping, and `io_uring`, still fail on a deferred descriptor.
