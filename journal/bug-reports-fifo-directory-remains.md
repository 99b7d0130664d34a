# reports-fifo-directory-remains

- Cases: reports-fifo-directory-remains
- Finder: a model tester of the part `reports`
- Trigger: the program feeds `gzip` through a FIFO in a `TemporaryDirectory` below the working directory. The control uses a
  regular file there.
- Expected: only `series.gz` remains. Got: a directory for each rank above 0 remains too; after a recovery, several more with
  their FIFOs.
- Cause, as the tester read it: `make_special_file` (src/files/server/file_calls.cpp:354) creates the real parent directory on
  every node, and only rank 0 removes real directories.
- Fix: none yet, and none was tried. The cases are expected to fail.
