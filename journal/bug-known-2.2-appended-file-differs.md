# Known bug 2.2: a continued log that differs between machines stops a takeover

- Cases: known-2.2-appended-file-differs
- Finder: a model tester of the part `known`
- Trigger: separate disks. Only node 0 has the `model.log` of the previous job, to which `main` appends. Node 0 is lost. In the
  control, every machine has the log.
- Expected: status 0, and the whole log on the new rank 0.
- Got: status 1, `the run has appended to model.log, which had 24 bytes on the machine of rank 0 and differs on this one`.
- Cause, as the tester read it: a checkpoint has only the size and a hash of the earlier content
  (src/files/server/copied_files.cpp:75-79, 197-224).
- Fix: a checkpoint has the earlier content, mode and time of the continued files on rank 0's own disks, up to 4 MiB in
  all. A new rank 0 with another original adds them to its journal and restarts its program, which then sees what the
  first rank 0 saw. The machine's own file moves to `replaced-files/`.
- Rejected: joining the recorded content and the regenerated rows. A program that found no log has written a header.
- Tests: the case, `ACheckpointRestoresTheContentAndModeOfContinuedFiles`, `AnAppendDoesNotContinueTheFileOfAnotherJob`.
- Cost: up to 4 MiB in each checkpoint, and a second recovery in such a takeover.
- What remains: the run still stops if the files are larger, or if no checkpoint has followed the open.
