# A recovery took a checkpoint that an earlier epoch had abandoned

Cases: ledgers-abandoned-checkpoint-leaves-old-output, ledgers-abandoned-checkpoint-with-own-etcd. Found by a model tester of the part `ledgers`.

**Symptom.** Only a cut-off coordinator had saved the record. The others started from the beginning, and replaced an output by earlier versions. After the
coordinator's return, a recovery took its record, and the output kept step 50 of 100, with status 0.

**Cause.** Only a commit superseded a record, and an epoch publishes outputs before its first commit.

**Fix.** `RunHistory::superseding_epoch` names the latest epoch whose start supersedes all earlier records. A node that joins it drops its record, and an
election ignores the records of nodes that have missed it, and an older one in etcd. The commands that read the nodes' states without an agent, such as `export` and
`collect`, ignore those records too (`StoredStateTest.ARecordThatALaterEpochHasAbandonedIsNotSelected`; not shown on real processes).

**Rejected.** Letting every epoch supersede. One that a damaged quorum has formed, or the first one of a `--resume` on other machines, may have an outdated record
whose files are deleted, and the absent node's record is then the only usable one.

**Open.** Such an epoch supersedes only with its first commit, which follows the loading of its checkpoint.

**Cost.** One member in the agents' state.
