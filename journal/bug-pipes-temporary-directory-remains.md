# The temporary directory of a failed process remains

Case: pipes-temporary-directory-remains. Found by the model that owns the wrappers.

**Symptom.** After a recovery or a resume, the first `mktemp -d` directory remained with its partial files.

**Cause.** Only glibc's `mkdtemp` marks a directory as temporary. `mktemp -d` and Python call `mkdir` with the mode 0700.

**Fix.** At the end of a successful run, rank 0 removes each directory with that mode which an earlier epoch has created and the final one
has not. Its files go to `replaced-files/`. Files that the journal does not know stay, and so does their directory.

**Rejected.** Marking every such `mkdir` as temporary removes the tree at the start of the next epoch. With a fixed name, tasks of other
nodes may already be writing outputs into it.
