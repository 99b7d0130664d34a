# clients-loop-state-pipeline-loses-lines

- Cases: clients-loop-state-pipeline-loses-lines
- Finder: a model tester of the part `clients`
- Symptom: `./model | grep step` printed 142 of 200 lines after a recovery.
- Cause: The jump skipped lines that the filter had only buffered.
- Fix: A pipe to another process than the agent forbids the jump. [loop-state-jumps.md](loop-state-jumps.md) has the design, the
  wrong guesses and the cost.
- Tests: `Bugs.clients-loop-state-pipeline-loses-lines`, `LoopStateTest.APipeFromAnotherProcessForbidsTheJump`
