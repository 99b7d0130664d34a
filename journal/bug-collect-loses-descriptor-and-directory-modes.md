# `collect` lost the modes from `fchmod`, and those of directories

Case: collect-loses-descriptor-and-directory-modes. Found by reading, by a model that fixed [the same for `chmod`](bug-upgrades-collect-loses-output-mode.md).

**Symptom.** On another machine than rank 0's, files, stores and directories that `main` had made private were readable by all.

**Cause.** `fchmod` did not tell the file server its mode, and the catalog knows no directories.

**Fix.** `fchmod` reports its mode. `collect` asks rank 0's machine for the modes of the directories and stores that it creates. The owner keeps all
permissions, without which a later `collect` would fail.

**Cost.** One request to that machine.

**What remains.** Access control lists, times, directories that exist already, and those of a store's arrays.
