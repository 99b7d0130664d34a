# Resumes and restarts waited although the present disks sufficed

**Found by** a model acting as a tester of 0.7.0. Six cases waited without limit.

**Cause.** Each lacked one piece of evidence.

| Case | Evidence that now counts |
| --- | --- |
| `members-terminated-node-blocks-resume` | A node that SIGTERM has drained loses its vote, also below three voters |
| `members-empty-voter-blocks-resume-after-removal` | All voters are present with `--resume`, and the intact ones are a quorum. One of them has saved any later membership, unless it was rolled back as well |
| `members-empty-joined-machine-blocks-resume` | An agent outside an epoch tells a voter its id, which was committed before its vote |
| `members-resume-on-first-hosts-waits-for-joined` | The end of the command is recorded. A shared directory would show a later one; on separate disks the user decides with `--startup-timeout` |
| `members-restored-backup-waits-with-site-etcd` | All nodes precede the record in etcd, and are too many for one rolled-back disk |
| `members-returned-quorum-keeps-waiting` | A running agent saw the restarted one's connection close, in an epoch that the absent voters had left |

**Fix.** As in the table. Two waits remain, because the disks cannot decide them. A silent reboot looks like a partition during which the node has formed an epoch with the absent voter,
and was then rolled back. And one intact disk of three cannot tell empty neighbours from ones that were removed and erased while it was cut off.

**Test.** `Bugs.` with the names above. The membership campaign no longer passes `--startup-timeout`.
