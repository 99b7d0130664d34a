# The launcher ignored SIGTERM while most hosts were cut off

Case: launchers-srun-sigterm-hangs. Found by a model tester of the part `launchers`.

**Symptom.** Under Slurm, it kept running for minutes.

**Cause.** Agents without a quorum exit without an outcome, and the launcher waited for every connection to close.

**Fix.** After SIGTERM, it ends once no agent has sent an event for three failure timeouts.

**Tests.** The case.

**Cost.** None.
