# The forcing cache gave the values of another file

**Found by** a model acting as a tester of 0.7.0. After `chdir`, or after `main` had rewritten a file, `load_forcing` gave the earlier values with status 0. A path for each day kept 1.5 GB of old records,
and two fields with other `indices` evicted each other's chunks in every step.

**Cause.** The series and the tiles were cached by the text of the pattern, in the cache that was made for pure functions.

**Fix.** A launch asks the file server for the version of its pattern, which grows when the run changes a match, a link on the way, or a directory above. A file that is open for writing
gives a new version to each launch. Without a server, a task compares the status of the files in use. Readers belong to a field, and are dropped when their series is replaced or has ended.
A wildcard ignores the run's own outputs while the other files have the time, since each output would otherwise cause a scan.

The first version found links by a `glob` of the real files. A node behind rank 0 then missed a link that rank 0 had already removed, in 1 of 8 runs. It now reads the journal too.

**Cost.** One request for each pattern in a step in which the process has made a file call. A series that the run has changed is scanned again by each node.

**Test.** `Bugs.formats-forcing-stale-after-chdir`, `records-forcing-ignores-rewritten-file`, `records-forcing-keeps-records-of-old-files`, `scale-equal-boundaries-reread-forcing`, `interfaces-forcing-pattern-matches-own-output`, and `InstalledPackage.ForcingFollowsTheFilesAndLinksThatTheProgramChanges`.
