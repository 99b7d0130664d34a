# After rank 0 has moved, the set-up of the next recovery lists the run's own outputs

- Cases: files-second-recovery-lists-outputs
- Finder: a model tester of the part `files`
- Trigger: separate disks and loop state. The set-up refuses an output directory that is not empty. Rank 0's machine is lost;
  after a checkpoint, another node fails. The control's first loss is not rank 0.
- Expected: status 0 and `total 500`.
- Got: status 1, `cannot resume ...: it ends before that position`, because the repeated set-up finds `output/` full.
- Cause, as the tester read it: listings are kept only in the writer's journal, not in checkpoints, and a new rank 0 does not
  journal those of its fast-forward (src/files/server/file_view.cpp:431). The outputs of skipped iterations are in no view, so
  `install_changes` (src/files/server/view_editor.cpp:337) journals nothing for the restored files.
- Fix: None of its own. The case has passed since the changes to the file server up to e5b76e3; which of them fixes it was not
  isolated.
- Test: `Bugs.files-second-recovery-lists-outputs`
