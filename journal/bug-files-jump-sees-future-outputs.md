# files-jump-sees-future-outputs

- Cases: files-jump-sees-future-outputs
- Finder: a model tester of the part `files`
- Symptom: A recovery found dumps from after its checkpoint, and wrote 16 instead of 12.
- Cause: The jump erased the set-up's removals from the view, so the failed epoch's files showed.
- Fix: The jump erases nothing, and the loop's look-ups end the marks. [loop-state-jumps.md](loop-state-jumps.md) has the design,
  the wrong guesses and the cost.
- Tests: `Bugs.files-jump-sees-future-outputs`
