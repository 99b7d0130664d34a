# A branch finds another branch's output at the path of a skipped launch

Case: versions-branch-sees-output-at-skipped-path, which is expected to fail. Found by a model tester of the part `versions`. 0.4.0 has it too.

**Symptom.** A launch before the checkpoint was skipped, and only one branch wrote its path. Another branch finds that file, with status 0.

**Cause.** `FileView::is_created_later` takes the real file at a declared path for that launch's version. The [fix for repeated launches](bug-adapters-skipped-output-recovery-sees-later-file.md) does not act in a fast-forward.

**Fix.** None was written. Hiding each file that `CreatedOutputs` attributes to another branch was rejected by reading: that also holds for an output which existed at the
checkpoint and was overwritten with equal content, for which no version is kept. The view would have to learn from the checkpoint which launches were skipped.
