# A run whose last step ends with a destruction cannot be extended

Cases: operator-extend-after-save-fields, files-cannot-extend-after-save-fields. Found by model testers of the parts `operator` and `files`.

**Symptom.** `--resume` with more steps was refused after a last step that saved a store or destroyed a temporary, despite a `request_checkpoint()`.

**Cause.** Creating and destroying subsets and fields changes the digest and takes no position. The longer run compared the digest directly after the last launch, before those calls.

**Fix.** At the checkpoint's position, a differing digest is not yet a mismatch. The comparison is repeated after each such call, and the program is refused once it passes the position.
Final checkpoints gain from that too. No format changes, so it also works for stored checkpoints.

**Test.** `HistoryTest.LongerRunContinuesAfterTheDestructionsThatEndTheLastStep`. **Cost.** None.
