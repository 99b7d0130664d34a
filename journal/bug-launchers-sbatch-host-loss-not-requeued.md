# Slurm did not requeue the job after the loss of its batch host

Case: launchers-sbatch-host-loss-not-requeued. Found by a model tester of the part `launchers`.

**Symptom.** The job kept its allocation and did nothing.

**Cause.** `--no-kill`, which the other hosts need, applies to the batch host too.

**Fix.** Steps on two other hosts requeue the job once Slurm has removed the batch host from it.

**Tests.** The case.

**Cost.** Two more job steps, each with one `squeue` every 5 s.
