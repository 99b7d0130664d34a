# Known bug 1.2: a log that only the lost machine had starts anew

- Cases: known-1.2-log-starts-anew
- Finder: a model tester of the part `known`
- Trigger: separate disks. Only node 0 has `jobs.log`, to which `main` appends at its end. Node 0 is lost before that. In the
  control, every machine has the log.
- Expected: both rows, or an error that names the file.
- Got: only the new row, with status 0.
- Cause, as the tester read it: rank 0 reports a continued file only when it opens it (src/files/server/copied_files.cpp:165-171),
  and nothing replicates its content.
- Fix: none yet, and none was tried. The cases are expected to fail.
