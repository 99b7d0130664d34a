# `collect` released the copies that a resumed run needed

Cases: restores-resume-after-collect-loads-old-store, restores-resume-after-collect-stops, restores-collect-releases-coordinator-copies,
restores-extension-after-collect-loads-old-store. Found by a model tester of the part `restores`.

**Symptom.** After a stopped run was collected on the launcher's host, its resume loaded an older store or failed. Under `coordinator`, the
loss of rank 0's disk then lost the collected files.

**Cause.** `collect` released the copies of every run.

**Fix.** Before the program's end, it releases them only under `local`, and only on the machine of rank 0. After the end, it keeps
them on another machine if the program has used an output, since an extension would find the older version on rank 0's disk.

**Tests.** The cases.

**Cost.** Such copies stay until `collect` runs on rank 0's machine, or until `--overwrite`.
