# After a takeover, an older unnamed checkpoint lacked its outputs

Cases: registers-older-checkpoint-lacks-removed-output, registers-older-checkpoint-loads-later-store. Both are expected to stop.
Found by a model tester of the part `registers`. 0.4.0 has them too.

**Symptom.** A resume from an older checkpoint of `--keep-checkpoints` did not find an output that `main` removed later, or loaded a later version of a store. The status was 0.

**Cause.** Only a named checkpoint keeps the copies of its outputs. The others rely on the journal of the machine that had rank 0.

**Fix.** Both wrong answers are now stops that name the file, and the bug stays open. A rank 0 to which the outputs were not delivered marks the absent ones
as missing: listings and removals work, and a look-up or a read stops. [takeovers-branch-loads-later-store](bug-takeovers-branch-loads-later-store.md) describes the mark of a replaced version.

**Cost.** Such a resume also stops at the look-up of an output that the user has removed.

**What remains.** An exact answer needs the copies of every kept checkpoint, or three more of each overwritten file for each. An absent output of a predicated launch counts as skipped.
