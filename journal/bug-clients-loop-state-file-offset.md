# clients-loop-state-file-offset

- Cases: clients-loop-state-file-offset
- Finder: a model tester of the part `clients`
- Symptom: A recovery read a forcing file again from its first record: `momentum 15500.0` instead of `27500.0`, with status 0.
- Cause: Only files that were open for writing forbade the jump, and the jump skipped the reads that had advanced the offset.
- Fix: Any file of the program that is open at the start of the loop forbids the jump. [loop-state-jumps.md](loop-state-jumps.md)
  has the design, the wrong guesses and the cost.
- Tests: `Bugs.clients-loop-state-file-offset`, `LoopStateTest.ARedirectedStandardInputForbidsTheJump`
