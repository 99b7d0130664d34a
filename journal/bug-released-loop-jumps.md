# A run that 0.4.0 had started jumped over iterations that use files

Test: `ReleasedLoop.ResumeReadsTheNextRecordOfAnOpenFile`. It was left over from the fixes in [loop-state-jumps.md](loop-state-jumps.md).

**Symptom.** After an upgrade, the resume read a forcing file from its first record again. That gave a wrong result, or a refusal if the value
reached a launch before the checkpoint.

**Cause.** The loop mark of 0.4.0 says nothing about files, and was taken to be the only way to the checkpoint.

**Fix.** 0.4.0 discarded the wait log only in whole blocks of 256 KiB. If none is missing, the resume ignores the mark and fast-forwards. Its
later marks are complete.

**Regression.** A model tester of the part `requeues` deleted the forcing files that such a run had consumed. The fast-forward then failed where
the jump had worked, so the resume jumps if a recorded input is missing (`ResumeJumpsIfAConsumedInputIsGone`).

**What remains.** After about 10,000 to 20,000 waits in the loop, a block is missing, and the jump is the only way. The checkpoint does not tell whether
the skipped iterations used a file, so a stop would also hit runs for which the jump is right.

**Cost.** The first resume after the upgrade takes time in proportion to the launches.
