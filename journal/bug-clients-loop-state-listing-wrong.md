# clients-loop-state-listing-wrong

- Cases: clients-loop-state-listing-wrong, clients-loop-state-output-directory
- Finder: a model tester of the part `clients`
- Symptom: A recovery listed the output directory as empty and ended with a wrong level, or refused the run's own directory as a
  changed input.
- Cause: After the jump, the directory that skipped launches had created counted as an original, which the checkpoint recorded as
  absent.
- Fix: A listing or look-up in the loop ends the marks, and a jump repeats the declarations that create the directory.
  [loop-state-jumps.md](loop-state-jumps.md) has the design, the wrong guesses and the cost.
- Tests: `Bugs.clients-loop-state-listing-wrong`, `Bugs.clients-loop-state-output-directory`,
  `LoopStateTest.ALoopThatWritesOutputsIsSkippedAndItsOutputsAreVisible`
