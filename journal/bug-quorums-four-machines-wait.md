# After an outage, a run on four machines waited for a lost one

Cases: quorums-four-machines-wait-with-shared-run-directory, quorums-four-machines-wait-with-checkpoint-directory, and quorums-four-machines-wait-on-separate-disks, which is
expected to fail. It showed in audits-lost-machine-repeats-lines, which has used 5 machines since. Version 0.4.0 continues.

**Symptom.** 9 of 12 nodes waited without a limit.

**Cause.** The [rule for machines](bug-audits-rolled-back-machine-hides-checkpoint.md) also applied where no machine's disk holds a record.

**Fix.** The rule is skipped if all present nodes have a `--checkpoint-directory` or a shared run directory. A run directory counts as shared if it has the directories of
all nodes, and that of some node on another machine is as recent as the own state.

**Open.** On separate disks, the lost machine and one other are a quorum. They may have acknowledged a checkpoint alone, and the other's disk may have been rolled back since. The present
nodes would have the same states as after a plain outage, so continuing can lose that checkpoint. Requiring three machines for each acknowledgement would stop a run that has lost two instead.

**Cost.** Each agent lists the run directory and reads another state at its start. A complete copy of one run directory on each machine looks shared until the next epoch.
