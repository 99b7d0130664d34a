# `collect` released the copies that a resumed run needed

Cases: restores-resume-after-collect-loads-old-store, restores-resume-after-collect-stops, restores-collect-releases-coordinator-copies.
Found by a model tester of the part `restores`.

**Symptom.** After a stopped run was collected on the launcher's host, its resume loaded an older store or failed. Under `coordinator`, the
loss of rank 0's disk then lost the collected files.

**Cause.** `collect` released the copies of every run.

**Fix.** Before the program's end, it releases them only under `local`, and only on the machine of rank 0.

**Tests.** The cases.

**What remains.** A finished `local` run that is collected on another machine and then extended still takes the file on rank 0's disk for
the latest version. A released record has no content to compare it with.

**Cost.** The copies of such a stopped run stay until it has ended.
