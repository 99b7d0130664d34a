# A branch finds an output that only another branch has written

Cases: branches-new-lookup-finds-other-branch, branches-new-listing-finds-other-branch. Found by a model tester of the part `branches`.

**Symptom.** A branch looks for a file that the first run wrote at a later step without ever looking for it, and reads that content.

**Cause.** The journal records that an output's path was absent only if something has observed the path. So the file counts as an input.

**Fix.** Before rank 0 publishes an output at a path that had no original, it appends the hash of the path, the file's modification time, its
version and the epoch to `created-outputs` in the journal. A view hides such a file if that version is not in the history of its checkpoint.
A file that the user has edited or replaced has another time, and is an input.

**Rejected.** An `absent` note for each output: it takes an inode, and would hide the user's own file at that path for ever.

**Cost.** One append for each publication. Each path takes 64 to 128 bytes on disk, and 100 bytes in the agent of rank 0, and after a recovery in
every agent that shares its journal.

**What remains.** [Look-ups find the other branch's directories](bug-branches-listing-finds-directories-of-other-branch.md), its outputs whose time has changed,
and all of a finished run whose journal is on another file system and holds no version. The list is not synced.
