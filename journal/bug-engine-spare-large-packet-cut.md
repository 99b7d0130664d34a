# A spare whose link drops large packets stops all checkpoints

Case: engine-spare-large-packet-cut. Found by a model tester of the part `engine`.

**Symptom.** With `--spares 1` on 3 machines and the MTU 1450 on the spare's switch port, tasks continued, but no checkpoint was acknowledged.

**Cause.** Heartbeats and joins are small, so the spare stayed a member, and it was the only possible third holder of each copy. If a large
message of the coordinator stalled its connection, it was removed as silent, joined again at once, and delayed the next commit.

**Fix.** A node that cannot get a copy to a spare for the failure timeout, neither directly nor through another holder, treats it as lost for a minute
and logs that. It does so only while the other agents are a quorum, since it may be the faulty one itself. The coordinator defers the join of an agent
for a minute after two admissions that it has not answered.

**Failed attempt.** The first part alone passed in one of two runs, after 57 s: the spare left and joined every 5 s, and etcd was reconfigured each time.

**Rejected.** Padded heartbeats find only cuts on the coordinator's link, and the joins would need a padded round trip too.

**Tests.** The case, `ASpareThatNoMemberReachesCountsAsLost` and `AMemberThatReachesNoSpareCommitsNothing`.

**Cost.** While the fault lasts, each retry delays one checkpoint a minute by up to 10 s. A repaired spare returns up to a minute later.
