# An earlier run's release marker made `collect` or a takeover drop outputs

Cases: operator-old-disk-release-marker, operator-old-disk-marker-loses-delivered-files. Found by a model tester of the part
`operator`.

**Symptom.** With one old disk, `collect` reported 0 files and deleted all copies, and a new rank 0 restored half of the files.

**Cause.** The marker named only an epoch.

**Fix.** It names its run. `collect` ignores the directories of other runs. A node that enters a run removes the markers of other
runs, and those of later epochs, which a backup that is unpacked over a directory leaves.

**Tests.** The cases.

**Cost.** The marker has a new name. The old one is still read.

**Wrong guess.** The run id was first meant to be the marker's content, but a full disk can store only an empty file.
