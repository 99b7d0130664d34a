# --overwrite in a copy of a case of 0.4.0 deleted the original's journal

Case: identity-upgraded-copy-deletes-journal. Found by a model tester of the part `identity`.

**Symptom.** The original then read its own later version of an input, and succeeded.

**Cause.** A journal of 0.4.0 records its working directory but not its own path, so the copy passed for the original.

**Fix.** Such a journal is followed only into the present working directory.

**Tests.** `OverwriteInACopyLeavesTheJournalInTheOriginalWorkingDirectory`. The case needs an installation of 0.4.0, and is not in the repository.

**Cost.** An `--overwrite` from another working directory leaves that hidden directory behind.
