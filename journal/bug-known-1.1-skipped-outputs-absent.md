# known-1.1-skipped-outputs-absent

- Cases: known-1.1-skipped-outputs-absent
- Finder: a model tester of the part `known`
- Symptom: After a jump, ranks without the working directory of rank 0 counted about 334 of 400 outputs.
- Cause: They had not seen the skipped declarations, and took the paths for absent originals.
- Fix: Every node repeats the declarations at its jump. [loop-state-jumps.md](loop-state-jumps.md) has the design, the wrong
  guesses and the cost.
- Tests: `Bugs.known-1.1-skipped-outputs-absent`, `LoopStateTest.ALoopThatWritesOutputsIsSkippedAndItsOutputsAreVisible`
