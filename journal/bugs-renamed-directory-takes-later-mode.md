# A renamed directory took the mode of its successor

Cases: admin-recovery-opens-renamed-private-directory, rights-recovery-keeps-groups-and-acls. Found by a model acting as a tester.

**Symptom.** After a recovery, the previous job's results had 0755 instead of 0700.

**Cause.** The repeated rename copied the mode of the real directory at the source path, which the failed epoch had replaced.

**Fix.** Before the writer removes an original directory, it keeps an empty one with the same rights in the journal. An installation gives those back to the real path, and so does whatever creates the path again.
A directory of the program whose path was reused gets the rights of its proxy.

**Cost.** One empty directory for each removed original one. A journal of 0.7.0 has only the mode.
