# A branch finds an output that only another branch has written

Case: branches-new-lookup-finds-other-branch, which is expected to fail. Found by a model tester of the part `branches`.

**Symptom.** A branch looks for a file that the first run wrote at a later step without ever looking for it, and reads that content.

**Cause.** The journal records that an output's path was absent only if something has observed the path. So the file counts as an input.

**Fix.** None, and none was tried. It needs a record of every new output path, or the catalog of the other branch.
