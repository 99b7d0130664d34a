# Outputs that the program has renamed keep their disk space after the user removes them, and a recovery recreates them

- Cases: files-renamed-outputs-stay-pinned
- Finder: a model tester of the part `files`
- Trigger: one machine. Tasks write `day_N.bin.part`, and `main` renames each. The user removes the 15 files; two checkpoints
  later, a program is killed. In the control, tasks write the final names.
- Expected: the space is free, and the files stay removed.
- Got: all 15 MiB stay in `file-versions/`, which grows with every such output, and all 15 files are recreated.
- Cause, as the tester read it: a renamed version is hard-linked into the journal without an expiry
  (src/files/server/view_editor.cpp:94), and :356-357 links it back at every installation.
- Fix: after each checkpoint, rank 0 examines 256 renamed outputs in rotation. If the path is missing and the journal
  has the only link, the content expires at the position of the rename. An installation skips a released version.
- Cost: up to 256 calls of `lstat` for each checkpoint.
- What remains: an output that the program has read or linked stays, and so does one that is removed after the run.
