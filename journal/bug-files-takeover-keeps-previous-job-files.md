# A new rank 0 does not clear an output directory that the former rank 0 did not have

- Cases: files-takeover-keeps-previous-job-files
- Finder: a model tester of the part `files`
- Trigger: separate disks. The previous job has left `output/` on other machines than node 0, as after its own takeover. The
  set-up, after creating the runtime, clears `output/`. Node 0 is lost. In the control, node 0 has the old files too.
- Expected: 100 files, as with `--sequential` on either machine.
- Got: `120 files` with status 0: 20 files of the previous job lie among the results.
- Cause, as the tester read it: the checkpoint records `output` as absent, so the fast-forward hides it and `remove_all` removes
  nothing (src/files/server/file_view.cpp:242-245). The installation keeps the real directory
  (src/files/server/file_storage.cpp:170), whose files show from then on.
- Fix: none. The case is expected to fail.
- Rejected: moving the files of such a directory to `replaced-files/`. The program sees no directory, so `remove_all` makes the same calls as a
  set-up that only creates it. That program's earlier results would be moved too, and the next `--overwrite` would delete them.
