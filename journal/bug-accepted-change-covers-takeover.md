# `--accept-changed-program` also hid a log that a later takeover lost

Test: `AcceptingAChangedProgramDoesNotCoverALaterTakeover`. A model tester of the part `operator` suspected it by reading.

**Symptom.** In a command with that option, a new rank 0 on another disk continued a log without its earlier rows, with status 0.

**Cause.** The option disabled the comparison of continued files in every epoch of the command.

**Fix.** It does so only for a checkpoint of an earlier command.
