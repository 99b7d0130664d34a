# An output that its task leaves open stops the run

**Problem.** On a shared file system, a checkpoint could precede the data that a library still buffered for an open output. After a kill,
the run succeeded with an empty or unreadable file. Three cases showed that: NetCDF, HDF5 with a page buffer, and HDF5's latest format.

| Option | Result |
| --- | --- |
| Flush each known buffer ([0.5.0](bugs-open-and-staged-outputs.md#an-output-that-its-task-had-not-closed-lacked-its-data)) | About 170 lines, on private symbols of glibc and the layout of `std::filebuf`. It caused [a race](bugs-open-and-staged-outputs.md#the-flush-of-an-open-stdofstream-raced-with-the-next-task) and a deadlock, and missed those three cases |
| Flush only C streams, and stop otherwise | A stream does not show that no library buffers above it, as `std::ofstream` and HDF5's stdio driver do |
| Delay the checkpoint until the file is closed | A file that stays open until the exit prevents every checkpoint |
| A read lease on the file, which fails while any process can write it | It would also see children and mappings. But NFS has no leases, and the `fork` of another task holds the descriptor for a moment |
| Stop if the process has a writable descriptor of the file | Chosen. One check in `invoke_output_task`, so every location and `--sequential` behave alike |

**What still works.** The Fortran binding closes the unit, and the Python binding collects garbage, before the check. Both close the file
through its own library, so the result is exact. A shared mapping without a descriptor has no buffer: its pages are the file's, and the
fsync writes them.

**Cost.** A leaked `FILE*` or descriptor, which was exact on a shared file system, now stops the run at the first such task.
`--sequential` lists the process's descriptors once for each output, as the other modes did already.
