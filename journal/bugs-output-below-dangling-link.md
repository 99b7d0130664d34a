# A recovery stopped at an output below a dangling link

Case: admin-recovery-stops-at-link-to-renamed-directory. Found by a model acting as a tester.

**Symptom.** Status 1, after the failed epoch had renamed the target of a link in an output's path.

**Cause.** `Disk::resolve_path` followed a dangling link only as the last component.

**Fix.** It follows one in any component. The missing directory is created with the rights that the journal has kept.

**Cost.** One more `lstat` for each missing component.
