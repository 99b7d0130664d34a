# With a site's etcd, a backup that lacked one node's directory could not be resumed

Case: restores-site-etcd-outdates-restored-backup. Found by a model tester of the part `restores`.

**Symptom.** The run took etcd's later record, and waited for ever for its files.

**Cause.** That record counted whenever the disks could not rule out a newer checkpoint.

**Fix.** It does not count if all nodes are present, a quorum has a checkpoint, and no node has been in its epoch. No disk can then have its
files. The run warns as it does without the site's etcd.

**Test.** The case.
