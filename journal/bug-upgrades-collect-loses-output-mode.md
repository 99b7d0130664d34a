# `collect` lost the mode that `main` had given an output

Case: upgrades-collect-loses-output-mode. Found by a model tester of the part `upgrades`.

**Symptom.** On another machine than rank 0's, `collect` wrote a file with mode 0644 that `main` had changed to 0600.

**Cause.** The catalog followed removals, renames and links, but a `chmod` changed only the file on rank 0's machine.

**Fix.** The request for `chmod` carries the mode. `OutputHistory` passes it to the catalog, and `collect` applies it. It is stored beside
the task's mode, so that a resume from before the call does not see it.

**Remaining.** See [the fix for `fchmod` and directories](bug-collect-loses-descriptor-and-directory-modes.md).

**Cost.** A further field in an OutputRecord.
