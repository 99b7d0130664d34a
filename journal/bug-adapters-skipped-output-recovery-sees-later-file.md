# A recovery saw a later file at the path of a skipped output

Case: adapters-skipped-output-recovery-sees-later-file. Found by a model tester of the part `adapters`, as adapters-skipped-output-recovery-appends-twice and
-reads-later-output. 0.4.0 has it too.

**Symptom.** The first launch with a path was skipped, and `main` or a later task then changed that path. After a kill, `main` and tasks read the later content, or an append was applied twice.

**Cause.** The version of a skipped launch is the real file. The repeat put the original back only if the kind or the mode differed, and the journal had no entry for an absent one.

**Fix.** Before a predicated launch, rank 0 also restores an original whose size or time differs. It records the absent original when `main` finds no file after a skipped launch.
With synchronous outputs, which tasks need for a read, it removes the output that a failed epoch has created there.

**Cost.** One more journal entry for each such path that `main` looks up.

**Open case.** versions-second-skipped-output-appends-twice, found by a model tester of the part `versions`. If a launch with that path was also skipped before the checkpoint, the previous
version is that launch's, which the journal does not have. No fix was attempted.
