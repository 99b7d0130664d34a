# A power loss emptied status.json

Case: history-power-loss-empties-status. Found by a model tester of the part `history`.

**Symptom.** `reprise status` denied the run, and the requeued job failed.

**Cause.** The file is replaced at every checkpoint without an fsync.

**Fix.** `status` falls back to the agents' states, and the batch script also asks for the checkpoints. An fsync would delay every
checkpoint, since printed lines wait for the same thread.

**Tests.** The case, and `StatusSurvivesTheLossOfItsFile`.

**Cost.** That status has no list of nodes, and `collect` then needs `--hostfile`.
