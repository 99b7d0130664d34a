# A backup that was unpacked over its case resumed the later checkpoint with the backup's files

Case: restores-unpacked-backup-resumes-later-state. Found by a model tester of the part `restores`.

**Symptom.** The run continued from step 20 and read the `out/latest.txt` of step 10, with status 0.

**Cause.** tar replaces files and removes none. The later commit record has another name than the backup's, so it stayed and won.

**Fix.** The journal's entries are one file, which tar does replace. A note of each claim has its own name, and stays. If the checkpoint's
epoch has that note but no entry, the resume is refused. The entries are synced before each commit, so a power loss cannot cause that.

**Test.** The case, which accepts the refusal: the directory holds two states, and only the user knows which is meant.

**Cost.** One fsync and one symbolic link for each epoch.
