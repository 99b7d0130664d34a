# files-jump-forgets-removal

- Cases: files-jump-forgets-removal
- Finder: a model tester of the part `files`
- Symptom: On separate disks, a new rank 0 read a file that the set-up had removed: `total 1400` instead of `400`.
- Cause: The jump erased the removals from the view, in case a skipped launch had written those paths.
- Fix: The jump keeps the removals, and repeats the declarations. [loop-state-jumps.md](loop-state-jumps.md) has the design, the
  wrong guesses and the cost.
- Tests: `Bugs.files-jump-forgets-removal`
