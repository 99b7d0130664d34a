# files-listed-output-stale-after-jump

- Cases: files-listed-output-stale-after-jump
- Finder: a model tester of the part `files`
- Symptom: After a recovery, reading an output whose directory the program had listed stopped the run.
- Cause: The look-up at `skipped_position` found the journal's open-ended entry of the listed version.
- Fix: The jump repeats the declarations, so the look-up names the latest version. [loop-state-jumps.md](loop-state-jumps.md) has
  the design, the wrong guesses and the cost.
- Tests: `Bugs.files-listed-output-stale-after-jump`
