# A store that the run has loaded and then removed is not kept, so earlier checkpoints cannot be resumed

- Cases: files-removed-store-not-kept
- Finder: a model tester of the part `files`
- Trigger: 3 nodes. `save_fields`, the checkpoint `spun-up`, `load_fields`, `remove_all` of the store; then `--resume-from
  spun-up`. The control keeps the store.
- Expected: `level 101` again.
- Got: status 1, `a task reads a version of rollback.zarr/level/16 that the run has replaced and not kept`. A failure between the
  removal and the load's checkpoint has the same state on disk.
- Cause, as the tester read it: src/files/server/file_view.cpp:531 keeps a removed chunk only if rank 0's OWN tasks have read it.
  src/files/server/task_outputs.cpp:114 allows for the other nodes' chunks when a save replaces the store, but a removal
  (src/files/server/view_editor.cpp:93) does not.
- Fix: e5b76e3, with the ordering of outputs and the changes to renamed directories.
- Test: `Bugs.files-removed-store-not-kept`
