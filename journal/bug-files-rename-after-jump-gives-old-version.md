# files-rename-after-jump-gives-old-version

- Cases: files-rename-after-jump-gives-old-version
- Finder: a model tester of the part `files`
- Symptom: After a recovery, the archive had the run's input instead of its result.
- Cause: An output of a skipped iteration was an original of version 0, which under its new name found the true original in the
  journal.
- Fix: The jump repeats the declarations, so the output has its version. [loop-state-jumps.md](loop-state-jumps.md) has the
  design, the wrong guesses and the cost.
- Tests: `Bugs.files-rename-after-jump-gives-old-version`
