# A new rank 0 did not clear an output directory that the former rank 0 did not have

Cases: files-takeover-keeps-previous-job-files, files-spare-keeps-previous-job-files, files-spare-finds-previous-job-restart.
Found by a model tester of the part `files`.

**Symptom.** On separate disks, the previous job has left `output/` on another machine than node 0. The set-up clears it. After a takeover, 20 files
of the previous job lay among the results, with status 0.

**Cause.** The checkpoint records `output` as absent, so the fast-forward hides it and removes nothing. The real files show once it has ended.

**Fix.** A node without rank 0 notes in its machine's journal each unread original that its program removes. When that machine gets rank 0, it
moves the noted files below the paths that the checkpoint records as absent to `replaced-files/`.

A spare first runs the set-up with the records of a checkpoint, so it would never see the directory. Its first follower is therefore a trial: it sees the
files that are older than the run, and notes its removals. It may take any path, since the failure of a standby is harmless, and it never gets a rank.

**Failed attempt.** A trial first went on when its spare got a rank, until the end of its fast-forward. One that waited for a stale lock file hung the recovery:
entries-trial-follower-hangs-takeover, found by a model tester of the part `entries`. A rank now ends a trial at once, and a process with a rank starts none.

**Cost.** A symbolic link for each removed original, in runs on several machines. A trial costs one more set-up, and one more recovery if the
spare gets a rank before the second checkpoint.

**What remains.** A spare notes nothing if it gets rank 0 before its follower has done the set-up (files-early-spare-keeps-previous-job-files),
under `--standby off`, after `--resume`, outside the working directory, or for a path that the program
first uses after the first checkpoint.

**Rejected.** Moving all files of such a directory: `remove_all` of a hidden directory makes the same calls as a set-up that only creates it, whose
earlier results would be moved too. Showing the directory to every fast-forward: a program that loads `restart.zarr` if it exists would diverge on
a spare that has the previous job's store, where it is right today.
