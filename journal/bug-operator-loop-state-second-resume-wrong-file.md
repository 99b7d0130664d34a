# operator-loop-state-second-resume-wrong-file

- Cases: operator-loop-state-second-resume-wrong-file, operator-loop-state-second-failure-log
- Finder: a model tester of the part `operator`
- Symptom: The second restart after the loss of rank 0's disk read the run's own later file, and gave a wrong total or refused the
  log.
- Cause: A new rank 0 journals an original with the end position 0, which a look-up at `skipped_position` did not find.
- Fix: A jump no longer changes the position of look-ups. [loop-state-jumps.md](loop-state-jumps.md) has the design, the wrong
  guesses and the cost.
- Tests: `Bugs.operator-loop-state-second-resume-wrong-file`, `Bugs.operator-loop-state-second-failure-log`
