# An interrupt during the first file operation made the run impossible to resume

Found as a rare failure of `StandardOutput.IsRewoundByAFallbackToAnEarlierCheckpoint`. Test: `VersionJournal.ItsDirectoryIsNeverEmpty`.

**Symptom.** `--resume` said that the journal in `file-versions/` was "empty or unreadable, as in another user's case".

**Cause.** That refusal was new, and took any empty journal for a colleague's copy. The journal's directory is created at the first file operation, and was empty for a moment.
That the test's SIGINT came at this moment is inferred: 40 repeats passed.

**Fix.** The directory gets a file under a temporary name, and is then renamed. The refusal no longer waits a second for another node.

**Not covered.** A power loss that keeps the directory and loses its first file. `--accept-changed-program` continues then.
