# The survivor exits while the other machines reboot

Cases: faults-survivor-exits-during-reboot, launchers-reject-ends-run. Found by a model tester of the part `faults`.

**Symptom.** Two of three machines lost power. The third exited 10 s after their network was back, and their agents then waited for it. Under a launcher, an agent whose packets were
rejected ended the whole run in the same way.

**Cause.** Silence followed by refused connections was taken for the end of the run. A reboot looks the same.

**Fix.** The agent exits early only on evidence: the outcome, or the state file of a refusing node in a shared run directory, which records the end. Otherwise it waits for
`--rejoin-timeout`, one hour. With a launcher it then leaves without announcing an outcome.

**Why no timeout keeps both promises.** With separate disks, the agent observes the same in both cases: silence, and then refused connections. The finished run has left no process that could
tell it more. If it exits after a time T, a reboot whose agents start later than T loses the run's quorum. So an exit after 10 s and the survival of a reboot exclude each other, and the
survival is the brief's promise (engine-returning-node-stays-an-hour shows the cost).

**Tests.** The cases. `ANodeThatReturnsAfterTheEndOfTheRunExits` is unchanged, and now covers the evidence. The simulator's schedule `shutdown` sets the timeout to the former 10 s.

**Cost.** With separate disks, or without a final checkpoint, a node that returns after the end stays for an hour instead of 10 s, and so does an `srun` that waits for it.

**Other evidence that was considered.** A `--checkpoint-directory` records the outcome too, and now counts
([bug-operator-restarted-node-outlives-run.md](bug-operator-restarted-node-outlives-run.md)). With separate disks, only the finished machines know it:

| Option | Why not |
| --- | --- |
| A process that stays behind and tells the missing nodes | After every run that has lost a machine for good, it would outlive the run by an hour. That is the more common fault |
| The finished agents wait for the missing nodes | The same, and it holds the whole allocation |
| The outcome in an idle connection, which the kernel retransmits after the agent's exit | Keep-alive ends such a connection 75 s into a cut, and the kernel gives up about 100 s after the exit. It would pass the case, and little else |
