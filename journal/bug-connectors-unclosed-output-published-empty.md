# An output that its task had not closed lacked its data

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
