# Nodes that restarted with `--overwrite` deleted the run of a cut-off survivor

Case: operator-majority-overwrite-deletes-live-run. A model tester of the part `identity` suspected it by reading.

**Symptom.** Four of five machines lost power and started their command again while the fifth was cut off. After 30 s they deleted the
checkpoints and began at step 0.

**Cause.** Only the answer of a running agent protected a run, so silence counted as its end.

**Fix.** A node knows whether it repeats the command of an agent that has crashed: its state has the command's hash, and an
interrupted or finished agent leaves `clean-exit`. Unless a quorum is not in that position, `--overwrite` waits for all nodes.

**Tests.** The case, and `OverwriteWaitsForAbsentNodesThatMayRunTheSameCommand`.

**Rejected.** Taking a refused connection for the absence of a survivor: a firewall's `reject` gives the same error.

**Cost.** After SIGKILL or a power loss, the same command with `--overwrite` and an absent node needs `--startup-timeout`. If all nodes
restart, the run is still overwritten, as the command says.
