# The temporary directory of a failed process remains

Case: pipes-temporary-directory-remains. Found by the model that owns the wrappers.

**Symptom.** After a recovery or a resume, the first `mktemp -d` directory remained with its partial files.

**Cause.** Only glibc's `mkdtemp` marks a directory as temporary. `mktemp -d` and Python call `mkdir` with the mode 0700.

**Fix.** That of [temporary names](bug-libraries-recovery-leaves-temporary-names.md).

**Failed attempt.** At the end of a successful run, rank 0 removed each directory with that mode which only an earlier epoch had created. A model
tester of the part `branches` showed that this removes the results of another branch under the umask 077
(branches-private-directory-of-other-branch-removed). An explicit `mkdir -m 700` cannot be told from `mktemp -d` at all, so it was undone.

**Rejected.** Marking every such `mkdir` as temporary removes the tree at the start of the next epoch. With a fixed name, tasks of other
nodes may already be writing outputs into it.
