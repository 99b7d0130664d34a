# `collect` restored nothing from an unpacked backup, and deleted its copies

Case: restores-collect-after-unpacked-backup. Found by a model tester of the part `restores`.

**Symptom.** "collected 0 files", with status 0.

**Cause.** tar left the release marker of the earlier `collect`, and a marker hid every record up to its position.

**Fix.** A marker does not hide a record whose packs are all beside such a marker. A machine that has missed the release has packs but no
marker, so a file that the user has removed still stays removed.

**Test.** The case.

**Cost.** After a release that was interrupted, the next `collect` compares the remaining files once more.
