# After load_fields, a rejoining node ends the run as diverged

Case: dataflow-false-divergence-after-hot-start. Found by a model tester of the part `dataflow`.

**Symptom.** "The program diverged" at the first `save_fields` after a handover, with loop state.

**Cause.** The first `save_fields` after a `load_fields` waits for a checkpoint, and that ended a fragment. A process that had jumped over the first save did so at a later one.

**Fix.** `save_fields` always ends the fragment. Only the wait depends on the flag, and an extra wait is harmless.

**Rejected.** Waiting with unreleased launches: a process that is demoted during that wait could be asked to stop inside them.

**Test.** The case. **Cost.** One more fragment for each `save_fields`.
