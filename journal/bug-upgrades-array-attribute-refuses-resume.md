# An array as a store attribute prevented the resume of a run of 0.4.0

Case: upgrades-array-attribute-refuses-resume. Found by a model tester of the part `upgrades`.

**Symptom.** The resume was refused, even with `--accept-changed-program`, because "an argument differs".

**Cause.** A regression of `convert_attribute`: 0.4.0 truncated a zero-dimensional array to an integer, and the attribute is in the digest.

**Fix.** Checkpoints record the position up to which 0.4.0 or an earlier version ran. Before it, Python's `save_fields` converts as they did.

**Remaining.** If the checkpoint of 0.4.0 lies within a call of `save_fields`, that one store still gets the truncated value.

**Cost.** The key `upgrade_position` in the metadata.
