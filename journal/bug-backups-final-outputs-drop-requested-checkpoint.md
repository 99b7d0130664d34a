# Long final outputs delete the checkpoint that an extension needs

Case: backups-final-outputs-drop-requested-checkpoint, which is expected to stop. Found by a model tester of the part `backups`. 0.4.0 stops too.

**Symptom.** An extension is refused, although the program has called `request_checkpoint()` directly after its last step.

**Cause.** `Retention::find_fallbacks` keeps an unnamed requested checkpoint only for 1% of the tasks, or 100,000.

**Fix.** None was built. The runtime cannot tell final outputs from further steps, so an exact rule must always keep the last requested checkpoint. After one early request, that holds a further
checkpoint and its file versions for the whole run, which `RetentionTest.RequestedCheckpointStaysUntilTheRunIsWellPastIt` excludes. A named checkpoint is always kept.
