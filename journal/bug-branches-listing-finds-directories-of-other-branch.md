# A branch listed the directories of another branch, and found its files inside a store

Case: branches-listing-finds-directories-of-other-branch. Found by reading, by a model that fixed [the same for files](bug-branches-new-lookup-finds-other-branch.md).

**Symptom.** A branch that takes the last entry of `out/` got an empty `step-N/` of the first run, with status 0.

**Cause.** Nothing recorded the directories that a node creates for an output. Every file inside a store counted as its member.

**Fix.** A node notes such a directory in the journal. Listings omit it while it is empty in the view, no launch has a path below it, and the program has not
named it. Members of a store are checked against `created-outputs`, as originals are.

**Rejected.** Hiding the directory from look-ups: a user's `mkdir -p out` before the resume leaves no trace, and the program could then not write there.

**Cost.** One request and one symbolic link for each such directory.

**Later.** Look-ups [now use the same rule](branches-and-their-files.md).
