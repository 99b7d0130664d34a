# files-jump-reinstalls-renamed-input

- Cases: files-jump-reinstalls-renamed-input
- Finder: a model tester of the part `files`
- Symptom: A recovery replaced the newest `best.txt` by the first guess that the set-up had renamed to that path.
- Cause: The jump skipped the declarations that replace the renamed file, so the new rank 0 installed the rename again.
- Fix: The jump repeats the declarations. [loop-state-jumps.md](loop-state-jumps.md) has the design, the wrong guesses and the
  cost.
- Tests: `Bugs.files-jump-reinstalls-renamed-input`
