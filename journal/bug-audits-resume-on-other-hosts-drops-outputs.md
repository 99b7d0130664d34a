# Outputs on another host or a replaced disk counted as removed by the user

Cases: audits-resume-on-other-hosts-drops-outputs, audits-replaced-output-disk-loses-outputs. Found by a model tester of the part `audits`. 0.4.0 has both.

**Symptom.** A resume succeeded with half of the outputs, and deleted the intact copies of the others.

**Cause.** The mark of a delivery is in the run directory, which may be shared, or outlive the file system of the outputs.

**Fix.** A record has an id of its file system: a hash of the host name, `f_fsid`, and the creation time of the mount's root. A missing file counts as
removed only on that file system. The mount of the run directory has a constant id, so a whole case can still be moved.

**Rejected.** A token file beside the outputs would be visible to the user, and be lost when the user removes the whole output directory.

**Cost.** If the outputs are not on the run directory's mount, a new host name, or a new device number under XFS, restores the outputs that the user has
removed and whose copies were not yet released.

**What remains.** A scratch directory that is purged in place is a removal by the user. The records of 0.4.0 have no id, and match every file system.

**A regression** (entries-overlay-restores-removed-outputs; a model tester of the part `entries`). The search for the mount began at the file, which on overlayfs
can have another device number than its directory. It now begins at the directory.
