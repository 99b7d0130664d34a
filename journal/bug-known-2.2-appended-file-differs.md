# Known bug 2.2: a continued log that differs between machines stops a takeover

- Cases: known-2.2-appended-file-differs
- Finder: a model tester of the part `known`
- Trigger: separate disks. Only node 0 has the `model.log` of the previous job, to which `main` appends. Node 0 is lost. In the
  control, every machine has the log.
- Expected: status 0, and the whole log on the new rank 0.
- Got: status 1, `the run has appended to model.log, which had 24 bytes on the machine of rank 0 and differs on this one`.
- Cause, as the tester read it: a checkpoint has only the size and a hash of the earlier content
  (src/files/server/copied_files.cpp:75-79, 197-224).
- Fix: none yet, and none was tried. The cases are expected to fail.
