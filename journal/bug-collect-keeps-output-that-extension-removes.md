# A collected output stayed after an extension had removed it

Cases: collect-keeps-output-that-extension-removes, collect-keeps-released-output-that-extension-renames, entries-collect-ignores-mode-of-extension.
Found by model testers of the parts `upgrades` and `entries`.

**Symptom.** Under `local`, the collecting host kept a file that `main` had removed since an earlier `collect`. If `main` had renamed it after the
release of its copies, it also lacked the new name, and likewise a new mode.

**Cause.** The catalog forgets a version that has lost its paths or its copies, and `collect` did not record what it had written.

**Fix.** `collect` lists its files in `collected-outputs`, with inode, mode, size and time. The next one fetches the program's final changes from rank 0's
machine, and applies them to the listed files that are unchanged. Each file that loses a name is kept in `replaced-outputs/`.

**Rejected.** Removing every listed file that the catalog lacks: so do released outputs and those of other branches.

**Cost.** About 250 bytes for each collected file.

**What remains.** If rank 0's machine does not answer, or its agent was killed, the files stay until a `collect` that gets the changes. So does an
emptied directory other than a store.
