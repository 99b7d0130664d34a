# A successful run ended with status 1 when another node exited first

Found as a rare failure of `HostFile.KeepsAnEarlierRunThatOnlyTheHostsCanSee` in a full run of the checks. Test: `VersionJournal.RecordsASuccessAlthoughAnotherNodeHasRemovedItUnused`.

**Symptom.** After the program's last line: "cannot keep the earlier versions of files in .reprise-files-...: No such file or directory".

**Cause.** Nodes that share the working directory but not the run directory keep the journal in the former. Each node removes it at its exit if nothing was kept in it. Rank 0 was still noting the success there.

**Fix.** An unused journal outside the run directory needs no such note, so a failure to write it is ignored. 6 of 240 parallel runs of the first test failed before, and 0 of 720 after.
