# Each agent grows by 2 KB for every file that `main` has created and removed again

- Cases: stress-rotated-files-growth
- Finder: a model tester of the part `stress`
- Trigger: `main` writes `restart-STEP` in each step, and removes the one of three steps before. Only three files ever exist.
- Expected: constant memory.
- Got: 49 MiB in 25,000 steps on every node, or 400 MB at 200,000 steps; the run directory gains about 200 bytes for each.
- Cause, as the tester read it: src/files/server/view_editor.cpp:124 forgets a removed path only if it was created with O_EXCL.
  `changes`, `usages` and the journal's `versions_` keep all others.
- Fix: none yet, and none was tried. The cases are expected to fail.
