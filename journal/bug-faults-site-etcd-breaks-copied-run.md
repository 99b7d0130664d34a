# With a site's etcd, a copy and its original destroyed each other's checkpoints

Cases: faults-site-etcd-breaks-copied-run, operator-site-etcd-copy. Found by model testers of the parts `faults` and `operator`.

**Symptom.** After one of them had been resumed, the other adopted its record from etcd and waited for files that it never had.

**Cause.** The keys named only the run id, and etcd's record always won.

**Fix.** A directory at a new path takes new keys. etcd's record counts only if the disks may lack the last acknowledged one,
which also covers a backup that is restored in place.

**Tests.** The cases, and `TheRecordInEtcdCountsOnlyIfTheDisksMayLackIt`.

**Cost.** Two more keys in the site's etcd for each copy or move, and for each directory of 0.4.0.
