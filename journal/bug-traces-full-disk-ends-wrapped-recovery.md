# With a full disk on the coordinator, a recovery under a wrapper script ends the run

Case: traces-full-disk-ends-wrapped-recovery, which is expected to stop. Found by a model tester of the part `traces`.

**Symptom.** Status 1, "cannot create .../private-files/2", although `./model | cat` writes no file.

**Cause.** By reading: the fast-forward needs a private directory on the full disk, and `PrivateFiles::allocate_location` ends the run.

**Fix.** None, and none was tried.
